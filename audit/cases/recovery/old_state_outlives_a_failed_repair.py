"""A host that comes back with an old disk keeps that state until it has been sent a new one.

It joins while the link is too slow for a base to arrive, and then both other disks are lost.
"""

from harness import Cluster, apps, case, demand, disks, machine, need, still_sky, wait_for

NOTE = "the last note that the old disk has"


@case("R24", seconds=45)
def and_it_can_be_saved():
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 20"), tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1")
    session, writer = cluster.serve("notes", apps.notes(16))
    writer.must_be_answered(apps.note("the first note"))
    old, *others = sorted(cluster.hosts, key=lambda host: host == writer.source)

    def log_start(host):
        return cluster.members(session).get(host, {}).get("log_start", 0)

    def write_until(is_done, what):
        def write_and_look():
            writer.must_be_answered(*[bytes(60000)] * 5)
            return is_done()

        wait_for(write_and_look, what)

    write_until(lambda: log_start(old) > 0, "the log to be cut")
    writer.must_be_answered(apps.note(NOTE))
    wait_for(lambda: disks.holds(cluster.data(old) / "log", NOTE.encode()), "the old disk to have the note")
    old_end = cluster.members(session)[writer.source]["log_end"]["index"]
    cluster.kill(old)
    write_until(lambda: all(log_start(host) > old_end for host in others), "the others' logs to be cut beyond it")

    cluster.start(old)
    wait_for(lambda: log_start(old) > old_end, "its log to begin anew")
    cluster.kill(*others)
    cluster.empty(*others)
    need(old not in cluster.with_a_base(session), "the new base has arrived")
    cluster.restart(old)
    cluster.start(*others)
    wait_for(lambda: cluster.state(session) == "lost", "the session to be lost")

    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(saved.text.startswith("Saved"), f"nothing can be saved: {saved.text}")
    replayed = machine.attempt("replay", cluster.directory / "saved")
    demand(replayed.status == 0, f"the save cannot be replayed: {replayed.text}")
    files = [(cluster.directory / "saved" / name).read_bytes() for name in ("turns.log", "state.base")]
    demand(any(NOTE.encode() in each for each in files), f"the save lacks the note: {saved.text}")
    demand("left out" in saved.text, f"the save does not say that it is short: {saved.text}")
    return saved.text

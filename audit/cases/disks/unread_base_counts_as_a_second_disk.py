"""A power cut damages the bases of two members. No input may be acknowledged while only the third could rebuild the session.

That one vanishes with its disk as soon as the next input is acknowledged.
"""

from harness import Cluster, apps, case, demand, need, say, still_sky, wait_for

SHORT_LOGS = "[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1"
HARMED, SOUND = (0, 1), 2


def rot(base):
    with open(base, "r+b") as file:
        file.seek(base.stat().st_size // 2)
        file.write(b"rot" * 20)


def write_until_logs_are_cut(cluster, session, client):
    def are_logs_cut():
        client.must_be_answered(*[bytes(60000)] * 20)
        return [member["log_start"] > 0 for member in cluster.members(session).values()] == [True] * 3

    wait_for(are_logs_cut, "the logs to be cut")


def lose_the_sound_disk(harm):
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 200"), tables=SHORT_LOGS)
    # With so large a state, the followers wait for up to 4 s before they load.
    session, client = cluster.serve("notes", apps.notes(48))
    client.must_be_answered(apps.note("before the power cut"))

    def has_the_newest_base():
        bases = {host: (member["base"] or {}).get("index", 0) for host, member in cluster.members(session).items()}
        return all(bases.get(SOUND, 0) > bases.get(host, 0) > 0 for host in HARMED)

    write_until_logs_are_cut(cluster, session, client)
    # The member with the newest base is the first to load after a recovery.
    cluster.restart(SOUND, emptied=True)
    wait_for(has_the_newest_base, "the emptied host to be sent a base", every=0.2)
    wait_for(lambda: f"{SOUND}." in {each[:2] for each in cluster.voters(SOUND) or ()}, "it to vote")
    client.must_be_answered(b"count")

    cluster.kill(*cluster.hosts)
    for host in HARMED:
        for base in (cluster.data(host) / "bases").glob("*.base"):
            harm(base)
    client.send(apps.note("after the power cut"))
    cluster.start(*cluster.hosts)
    wait_for(lambda: client.acknowledged == client.offered, "the acknowledgement", every=0.002)
    cluster.restart(SOUND, emptied=True)
    answer = client.answer_to(15, b"count")
    say(cluster.state(session), client)
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(answer or saved.status == 0, f"an input was acknowledged that only one disk could rebuild, and is lost: {saved.text}")
    need(apps.note_count(answer or client.must_be_answered(b"count")) == 2, "a note is missing")


@case("R2903", seconds=30)
def when_they_are_rotten():
    lose_the_sound_disk(rot)


@case("R2903", seconds=15)
def control():
    """Bases that are missing are noticed at the start, so the input waits for a repair."""
    lose_the_sound_disk(lambda base: base.unlink())

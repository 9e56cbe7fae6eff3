"""A save under `left-out` "may be the last copy of acknowledged inputs", and `replay` and `session restore` take it.

A disk with such inputs returns, and reads of the start of its base fail for a few seconds. Nothing on it is damaged. The
operator lets the session carry on. Once the error has passed, the save must be whole.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, machine, need, say, wait, wait_for


def return_with_the_last_copy(error_s, files="*.base"):
    cluster = Cluster(start=False, tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1")
    cluster.environment["LD_PRELOAD"] = machine.library("refused_blocks")
    cluster.start(*cluster.hosts, "t0")
    session, writer = cluster.serve("notes", apps.notes())
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "old")
    cluster.stations.back_up()
    cluster.thaw(*cluster.hosts)
    is_cut = lambda: all(it["log_start"] for it in cluster.members(session).values())
    wait_for(lambda: writer.must_be_answered(*[bytes(60000)] * 5) and is_cut(), "the log to be cut")
    time.sleep(3)
    cluster.freeze(1 if writer.source == 0 else 0)
    writer.must_be_answered(apps.note("the last copy"))
    cluster.kill(2, 1, 0)
    writer.leave()
    (cluster.directory / "data").rename(cluster.directory / "real")
    (cluster.directory / "old").rename(cluster.directory / "data")
    cluster.stations.forget()
    cluster.start(*cluster.hosts)
    cluster.client(session, 1).must_be_served()
    cluster.wait_until_whole(session)

    cluster.kill(2)
    cluster.empty(2)
    (cluster.directory / "real/2").rename(cluster.data(2))
    twins = need([it.with_name(it.name + ".refused") for it in cluster.data(2).glob(f"bases/{files}")], "there is no base")
    for twin in twins:
        twin.write_bytes(bytes(512 * bool(error_s)))
    cluster.start(2)
    saves = lambda: [it.parent for it in cluster.data(2).glob("bases/left-out/*/session.summary")]
    wait_for(lambda: saves() or cluster.state(session) != "serving", "host 2 to save or to object", every=0.2)
    accept = lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0
    need(wait(lambda: saves() or accept(), 20, 0.5), "the loss was not accepted")
    wait(saves, error_s)
    for twin in twins:
        twin.unlink()
    say("the error has passed")
    need(wait(saves, 30), f"nothing was saved, and the session is `{cluster.state(session)}`")
    time.sleep(5)
    say("its own bases that are left:", [it.stem for it in twins if it.with_suffix("").exists()])
    replayed = machine.attempt("replay", saves()[0])
    demand(replayed.status == 0, f"the disk is well again, and the last copy cannot be replayed: {replayed.text[-250:]}")


@case("R1203", seconds=30)
def an_error_of_a_few_seconds():
    return_with_the_last_copy(error_s=15)


@case("H915", seconds=30)
def in_the_bundle_too():
    return_with_the_last_copy(error_s=15, files="*.b*e")


@case("R1203", seconds=30)
def control():
    return_with_the_last_copy(error_s=0)

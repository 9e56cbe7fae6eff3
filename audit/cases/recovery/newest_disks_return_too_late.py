"""Two hosts are started on old disks by mistake, and the stations stop the session. The newest disks are then mounted again.

That is the cure which sessions.md and `session show` give. It must also work once the stopped crew has moved to other hosts,
as every crew does within minutes.
"""

import shutil

from harness import Cluster, apps, case, demand, say, wait, wait_for

PUT_BACK, SPARE = (0, 1), (3, 4)


def mount_again(moves_on):
    cluster = Cluster(5)
    for host in SPARE:
        cluster.operate("host", "drain", host)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("first"))
    cluster.freeze(*PUT_BACK)
    for host in PUT_BACK:
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
    cluster.thaw(*PUT_BACK)
    cluster.kill(2)
    client.must_be_answered(apps.note("second"))
    client.leave()

    cluster.kill(*PUT_BACK)
    for host in PUT_BACK:
        cluster.data(host).rename(cluster.directory / f"newest-{host}")
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(*PUT_BACK, 2)
    wait_for(lambda: "an operator" in (cluster.show(session).get("waits_for") or ""), "the session to stop", 0.3)
    say("advice:", cluster.attempt("session", "show", session, "--handovers", 0).text)
    if moves_on:
        for host in SPARE:
            cluster.operate("host", "drain", host, "--undo")
        for host in PUT_BACK:
            cluster.attempt("host", "drain", host, "--wait", "2s")
        voters = lambda: {int(each.partition(".")[0]) for each in cluster.voters(2) or ()}
        wait_for(lambda: voters() == {2, *SPARE} <= set(cluster.with_a_base(session)), "the stopped crew to move", 0.3)

    cluster.kill(*PUT_BACK)
    for host in PUT_BACK:
        cluster.empty(host)
        (cluster.directory / f"newest-{host}").rename(cluster.data(host))
    cluster.start(*PUT_BACK)
    is_serving = lambda: wait(lambda: cluster.state(session) == "serving", 12, 0.3)
    if not is_serving():
        cluster.restart(*cluster.hosts)
    if not is_serving():
        say("resume:", cluster.attempt("session", "resume", session).text)
        demand(False, f"it does not reopen on its newest disks: {cluster.attempt('session', 'show', session).text}")
    client.come_back()
    demand(apps.note_count(client.must_be_answered(b"count")) == 2, "a note is missing")


@case("R1243", seconds=40)
def after_the_stopped_crew_has_moved():
    mount_again(moves_on=True)


@case("R1243")
def control():
    mount_again(moves_on=False)

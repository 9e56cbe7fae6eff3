"""Once a voter's real disk is back, a crew that was recovered from old disks must stop serving without what that holds.

Two hosts and the stations get old disks and the third host an empty one, so nobody objects to the recovered log. An operator
wrongly says that the disks are current.
The third is then given its real disk, which has inputs that were acknowledged to another client, or the session's close.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for


def check(is_closed=False, is_deleted=False, serves_meanwhile=True):
    cluster = Cluster()
    session, early = cluster.serve("job", apps.probe())
    early.must_be_served()
    early.leave()
    for host in (0, 1):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    cluster.stations.back_up()
    late = cluster.client(session, 1)
    late.must_be_served(apps.broadcast(5, 100))
    if is_closed:
        cluster.operate("session", "close", session)
    if is_deleted:
        wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    # Long enough for every member to write down what is committed.
    time.sleep(4)
    late.leave()
    cluster.kill(*cluster.hosts)
    cluster.empty(0, 1)
    for host in (0, 1):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.data(2).rename(cluster.directory / "real")
    if serves_meanwhile:
        cluster.stations.forget()
    cluster.start(*cluster.hosts)
    if serves_meanwhile:
        cluster.stations.vouch_without_a_disk(session)
        early.come_back()
        early.must_be_served()
        cluster.wait_until_whole(session)
    else:
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the crew to be re-formed", every=0.2)
    cluster.kill(2)
    cluster.empty(2)
    (cluster.directory / "real").rename(cluster.data(2))
    cluster.start(2)
    time.sleep(5)
    early.come_back()
    is_served = early.is_served(25)
    say(early, cluster.attempt("session", "show", session).text)
    demand(not is_served, f"it serves beside a voter's disk that holds more, and is shown as {cluster.state(session)}")
    if serves_meanwhile and not is_closed:
        cluster.operate("session", "resume", session, "--accept-loss")
        demand(early.is_served(30), f"the loss was accepted, and it does not serve: {early}")
    return cluster, session


@case("R73", seconds=50)
def with_more_inputs():
    check()


@case("R73", seconds=50)
def with_the_close():
    check(is_closed=True)


@case("R73", seconds=60)
def with_a_tombstone():
    check(is_closed=True, is_deleted=True)


@case("R73", seconds=40)
def control():
    check(serves_meanwhile=False)


@case("R84", seconds=80)
def what_it_acknowledged_meanwhile():
    cluster, session = check(is_closed=True, is_deleted=True)
    is_deleted = wait(lambda: not cluster.show(session).get("holders"), 10, 0.5)
    demand(not is_deleted, "an input that was acknowledged after the close was deleted")
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand((cluster.directory / "saved/session.summary").exists(), f"it cannot be saved: {saved.text}")

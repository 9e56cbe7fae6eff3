"""A `session close` that fails on a recovery from old disks must not turn off the checks of `resume --accept-loss`.

The close waits for the log to be confirmed, exits with 1, and advises `session resume --accept-loss`. That command must still
refuse while another crew is serving the session.
"""

import itertools

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, disks, histories, need, say, wait, wait_for

OLD, REAL = (0, 1, 2), (3, 4, 5)
LATER = "a note that only the real crew has"


def accept(closes_first):
    cluster = Cluster(6, start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    histories.drain(cluster, REAL)
    session = cluster.create("job", apps.notes())
    headset = cluster.client(session, terminal="farm/1")
    headset.must_be_answered(apps.note("first"))
    cluster.wait_until_whole(session)
    histories.back_up_and_move(cluster, session, REAL)

    cluster.kill(*OLD)
    near, far = [OPERATOR, *(FIRST_HOST + host for host in OLD)], [FIRST_HOST + host for host in REAL]
    links = [*itertools.product(near, far), *itertools.product(far, near)]
    cluster.network.impose(links, loss=1)
    disks.put_back(cluster, *OLD)
    cluster.start(*OLD)
    headset.stream(20, apps.note(LATER))
    wait_for(lambda: "an operator" in (cluster.show(session).get("waits_for") or ""), "the old crew to stop", 0.3)
    if closes_first:
        closed = cluster.attempt("session", "close", session, "--save", cluster.directory / "first", "--wait", "5s")
        say("close:", closed.status, closed.text)
        need(closed.status != 0, "the close succeeded")
    headset.must_be_served()
    resumed = cluster.attempt("session", "resume", session, "--accept-loss")
    say("resume:", resumed.status, resumed.text)
    if resumed.status != 0:
        return demand(headset.is_served(5), f"the real crew was stopped by a command that failed: {headset}")

    save = cluster.directory / "second"
    say("close:", cluster.operate("session", "close", session, "--save", save))
    wait_for(lambda: not cluster.show(session).get("holders"), "the old crew to delete the session", 0.5)
    cluster.network.impose(links)
    holders = lambda: [each["host"] for each in cluster.show(session).get("holders", []) if each["host"] in REAL]
    wait(lambda: not holders(), 15, 0.5)
    left_out = [path.name for host in cluster.hosts for path in cluster.data(host).glob("bases/left-out/*")]
    demand(
        False,
        f"the loss was accepted beside a crew that was serving. The headset has {headset}. Its later notes are in the save: "
        f"{disks.holds(save, LATER.encode())}. Real hosts that hold the session: {holders()}. Left out: {left_out}",
    )


@case("O1240", seconds=55)
def after_a_close_that_failed():
    accept(closes_first=True)


@case("O1240", seconds=25)
def control():
    accept(closes_first=False)

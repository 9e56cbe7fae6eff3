"""Two hosts are cut off one after the other, and the crew replaces each. A forced close reaches only them, and exits with 1.

The present crew serves on. A client hears only of a forced close that succeeded, so none may be told `discarded`.
"""

import itertools

from forwarder import FIRST_HOST, FIRST_STATION, OPERATOR
from harness import Cluster, apps, case, demand, need, say, wait, wait_for

HOSTS_AND_STATIONS = {FIRST_STATION, FIRST_STATION + 1, *range(FIRST_HOST, FIRST_HOST + 5)}


def links_between(some, others):
    return [*itertools.product(some, others), *itertools.product(others, some)]


def close_on(left_behind):
    cluster = Cluster(5, start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(0, 1, 2, "t0")
    session = cluster.create("job", apps.notes())
    headset, token = cluster.client(session, terminal="farm/1"), cluster.token(session, 1)
    headset.must_be_answered(apps.note("first"))
    cluster.wait_until_whole(session)
    for lost in left_behind:
        cluster.start(lost + 3)
        wait_for(lambda: cluster.page(lost + 3, "health")[0] == 200, "the spare host")
        cluster.network.impose(links_between([FIRST_HOST + lost], HOSTS_AND_STATIONS), loss=1)
        voters = lambda: sorted(int(each.partition(".")[0]) for each in cluster.voters(2) or ())
        wait_for(lambda: voters() == [lost + 1, lost + 2, lost + 3], f"host {lost} to be replaced", every=0.2)
        headset.must_be_answered(apps.note("after a cut"))

    # The terminal calls from the operator's address.
    near = {FIRST_HOST + host for host in left_behind}
    cluster.network.impose(links_between([OPERATOR], HOSTS_AND_STATIONS - near), loss=1)
    closed = cluster.attempt("session", "close", session, "--force")
    need(closed.status == 1 and "may not be closed" in closed.text, f"the close said {closed.text}")
    cluster.network.impose(links_between(near, near))
    guest = cluster.client(session, 1, token=token)
    guest.send(apps.note("the guest's"))
    wait(lambda: guest.ending, 15)

    cluster.network.impose(links_between([OPERATOR], HOSTS_AND_STATIONS))
    is_served = headset.is_served(15, apps.note("after the close"))
    say(closed.text, guest, headset)
    demand(not (guest.ending and is_served), f"a client was told {guest.ending}, and the session serves on")
    demand(guest.is_served(30), f"the guest is not served: {guest}")


@case("R2900", seconds=35)
def on_two_former_members():
    close_on(left_behind=(0, 1))


@case("R2900", seconds=40)
def control():
    close_on(left_behind=(0,))

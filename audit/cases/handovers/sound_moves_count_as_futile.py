"""Promise 11: a source that a client cannot hear is left within 2 s, whatever moves have helped before.

The ground is late to every host for some seconds, which costs one futile move. After that, one source after another loses
its link down to the ground, each after 9 s in which all was well. Each of those moves helps at once.
"""

import time

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, expected_to_fail, say, wait, wait_for

LATE_S, OUTLASTS_S, CALM_S, FAULTS = 0.5, 4, 9, 2


def down(hosts: list[int]) -> list[tuple[int, int]]:
    return [(FIRST_HOST + host, station) for host in hosts for station in (FIRST_STATION, FIRST_STATION + 1)]


def check(*, is_ground_late: bool) -> None:
    cluster = Cluster(3, has_network=True, terminals=0, start=False)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts)
    session = cluster.create("job", apps.echo())
    client = cluster.client(session, terminal="farm/1")
    client.must_be_served()
    cluster.wait_until_whole(session)
    client.stream(20, b"hello")
    ground = down(cluster.hosts) + [link[::-1] for link in down(cluster.hosts)]
    if is_ground_late:
        term = lambda: max((each["log_end"]["term"] for each in cluster.members(session).values()), default=0)
        before = term()
        cluster.network.impose(ground, hold_s=LATE_S)
        # A source that has only just begun may count its own arrival as that move, and stay.
        wait(lambda: term() > before, OUTLASTS_S, 0.2)
        time.sleep(OUTLASTS_S)
        cluster.network.impose(ground)
        time.sleep(2 * LATE_S)

    waits, refusals = [], []
    for _ in range(FAULTS):
        time.sleep(CALM_S)
        source, began = client.source, time.time()
        cluster.network.impose(down([source]), loss=1)
        wait_for(lambda source=source: client.source != source, "another source")
        waits.append(round(time.time() - began, 1))
        refusals += client.refusals(began)
        cluster.network.impose(ground)
    say(f"the sources were left after {waits} s. Refusals: {refusals}")
    demand(max(waits) < 2, f"a source that could not be heard was kept: the waits were {waits} s, with refusals {refusals}")


@case("T3461", seconds=35, cores=1)
@expected_to_fail("a source that could not be heard was kept")
def after_one_futile_move() -> None:
    check(is_ground_late=True)


@case("T3461", seconds=25, cores=1)
def control() -> None:
    check(is_ground_late=False)

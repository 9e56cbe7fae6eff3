"""docs/services.md: a call whose deadline comes before any byte is written is not sent.

Trigger: a call waits behind another, and its deadline passes while every host is down.
"""

import time

from harness import Cluster, case, demand, need, orders
from harness.orders import NOT_SENT, UNKNOWN, Orders, give_up, order, results, statuses

TIMEOUT_S, OUTAGE_S = 15, 17


def let_the_deadline_pass(has_power: bool) -> None:
    cluster = Cluster()
    orders.name_service(cluster)
    _, client = cluster.serve("orders", orders.app())
    server = Orders(cluster)
    client.send(order("/status/504"))
    need(statuses(client, 1) == [UNKNOWN], f"the app got {results(client)}")
    client.must_be_served(order("/stale", timeout_ms=1000 * TIMEOUT_S))
    if not has_power:
        cluster.kill(*cluster.hosts)
    time.sleep(OUTAGE_S)
    if not has_power:
        cluster.start(*cluster.hosts)
    client.must_be_served(give_up(1))
    got = statuses(client, 2)
    demand("/stale" not in server.paths(), f"the call was sent over {OUTAGE_S - TIMEOUT_S} s after its deadline")
    demand(got == [UNKNOWN, NOT_SENT], f"the app got {results(client)}")


@case("O2081", seconds=30)
def during_a_power_cut() -> None:
    let_the_deadline_pass(has_power=False)


@case("O2081", seconds=25)
def control() -> None:
    let_the_deadline_pass(has_power=True)

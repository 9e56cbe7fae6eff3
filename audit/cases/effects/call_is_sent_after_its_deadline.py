"""docs/services.md: a call whose deadline comes before any byte is written is not sent.

Trigger: the deadline passes while every host is down.
"""

import time

from harness import Cluster, case, demand, expected_to_fail, orders, wait_for
from harness.orders import NOT_SENT, Orders, order, statuses

TIMEOUT_S, OUTAGE_S = 10, 20


def let_the_deadline_pass(has_power: bool) -> None:
    cluster = Cluster()
    orders.name_service(cluster)
    _, client = cluster.serve("orders", orders.app())
    client.must_be_served(order("/stale", timeout_ms=1000 * TIMEOUT_S))
    if not has_power:
        cluster.kill(*cluster.hosts)
    time.sleep(OUTAGE_S)
    server = Orders(cluster)
    if not has_power:
        cluster.start(*cluster.hosts)
    got = wait_for(lambda: statuses(client), "the call's result")
    demand(not server.paths(), f"the call was sent over {OUTAGE_S - TIMEOUT_S} s after its deadline")
    demand(got == [NOT_SENT] or not has_power, f"the app got {got}")


@case("O2081", seconds=40)
@expected_to_fail("after its deadline")
def during_a_power_cut() -> None:
    let_the_deadline_pass(has_power=False)


@case("O2081", seconds=35)
def control() -> None:
    let_the_deadline_pass(has_power=True)

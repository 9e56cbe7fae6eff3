"""docs/services.md: a close without `--force` or `--save` gives the app a last turn.

Trigger: the close comes while the app cannot run for the moment. This app makes a call in its last turn.
"""

from harness import Cluster, case, demand, need, orders, wait_for
from harness.orders import Orders, order


def serve() -> tuple[Cluster, Orders, str]:
    cluster = Cluster()
    orders.name_service(cluster)
    server = Orders(cluster)
    session, client = cluster.serve("orders", orders.app())
    client.send(order("/first"))
    need(orders.statuses(client, 1) == [201], "the first call was not answered")
    return cluster, server, session


def close_after_a_power_cut(waits_for_service: bool) -> None:
    cluster, server, session = serve()
    cluster.stations.kill("farm/2")
    cluster.restart(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "unconfirmed", "the recovery to wait for the station")
    if not waits_for_service:
        need(cluster.attempt("session", "close", session, "--wait", "1s").status == 1, "the close did not wait")
    cluster.stations.start("farm/2")
    wait_for(lambda: cluster.state(session) != "unconfirmed", "the recovery to be confirmed")
    said = cluster.operate("session", "close", session)
    demand(server.paths() == ["/first", "/last/30"], f"the app had no last turn, and the close said: {said}")


@case("O2420", seconds=15)
def during_a_recovery() -> None:
    close_after_a_power_cut(waits_for_service=False)


@case("O2420", seconds=15)
def control() -> None:
    close_after_a_power_cut(waits_for_service=True)


@case("O2420", seconds=10)
def while_suspended() -> None:
    """It may have no last turn then, but the operator must learn of that."""
    cluster, server, session = serve()
    cluster.client(session, 1).send(b"fail on|2", order("/second"))
    wait_for(lambda: cluster.state(session) == "suspended", "the app to fail on the answer")
    said = cluster.attempt("session", "close", session).text
    demand("/last/30" in server.paths() or "last turn" in said, f"nobody is told that it had no last turn: {said}")

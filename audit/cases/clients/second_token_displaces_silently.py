"""docs/live-data.md: a client that joins afresh displaces any other process, which is told so.

Trigger: the two hold different tokens for one client, and use the same station.
"""

from harness import Cluster, apps, case, demand, need, wait
from harness.outcomes import SET_UP_S


def join_afresh(older_at: str, newer_at: str) -> None:
    cluster = Cluster()
    session = cluster.create("job", apps.echo())
    older = cluster.client(session, terminal=older_at)
    older.must_be_served(b"first")
    newer = cluster.client(session, terminal=newer_at, is_away=True)
    newer.options["afresh"] = True
    newer.come_back()
    need(wait(lambda: newer.served, SET_UP_S), f"the newer was not served: {newer}")
    demand(wait(lambda: older.ending == "displaced", 10), f"the older was not told that it is displaced: {older}")


@case("O2400")
def at_one_station() -> None:
    join_afresh("farm/1", "farm/1")


@case("O2400")
def control() -> None:
    join_afresh("farm/1", "farm/2")

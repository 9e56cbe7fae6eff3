"""A headset opens again at its station during a failover, while its earlier connection is still open."""

from harness import Cluster, apps, case, demand, wait_for


@case("H425", seconds=5)
def the_later_connection_is_served() -> None:
    cluster = Cluster()
    session, station = cluster.create("job", apps.echo()), cluster.stations.names[0]
    old = cluster.client(session, terminal=station)
    old.must_be_answered(b"first")
    # The station's order of the two connections alternates.
    for _ in range(3):
        cluster.wait_until_whole(session)
        new = cluster.client(session, token=old.token, terminal=station, is_away=True)
        new.served, new.acknowledged, new.offered, new.confirmed = True, old.offered, old.offered, old.latest
        cluster.kill(source := old.source)
        new.come_back()
        demand(new.answer_to(15, b"next"), f"the later connection was not served: {new}")
        wait_for(lambda old=old: old.ending, "the earlier connection to be displaced")
        cluster.start(source)
        old = new

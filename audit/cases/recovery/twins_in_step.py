"""A headset opens again at its station during a failover, while its earlier connection is still open."""

import re

from harness import Cluster, apps, case, demand, wait_for


def is_repaired(cluster: Cluster) -> bool:
    """A restarted host has a base before it has replaced its former self as a voter. Until then a kill is a second loss."""
    changes = (re.findall(r"CrewChanged.*", cluster.log(host)) for host in cluster.hosts)
    return all("outgoing: [], learners: []" in each[-1] for each in changes if each)


@case("H425", seconds=5)
def the_later_connection_is_served() -> None:
    cluster = Cluster()
    session, station = cluster.create("job", apps.echo()), cluster.stations.names[0]
    old = cluster.client(session, terminal=station)
    old.must_be_answered(b"first")
    # The station's order of the two connections alternates.
    for _ in range(3):
        cluster.wait_until_whole(session)
        wait_for(lambda: is_repaired(cluster), "the crew to be repaired")
        new = cluster.client(session, token=old.token, terminal=station, is_away=True)
        new.served, new.acknowledged, new.offered, new.confirmed = True, old.offered, old.offered, old.latest
        cluster.kill(source := old.source)
        new.come_back()
        demand(new.answer_to(15, b"next"), f"the later connection was not served: {new}")
        wait_for(lambda old=old: old.ending, "the earlier connection to be displaced")
        cluster.start(source)
        old = new

"""Both stations restart while a crew is out of reach. They copy each other, and `status` calls both `up`, which says that each
could serve the site alone. One then fails, and the crew returns. No disk is harmed, so the session must be served."""

from harness import Cluster, apps, case, demand, expected_to_fail, wait_for


def lose_a_station_after_restarting(*names):
    cluster = Cluster(5)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    client.must_be_served()
    crew = list(cluster.members(session))
    cluster.freeze(*crew)
    stations.kill(*names)
    stations.start(*names)
    wait_for(lambda: list(stations.states().values()) == ["up", "up"], "the stations to catch up", 0.2)
    stations.kill("farm/2")
    cluster.thaw(*crew)
    is_served = client.is_served(15)
    demand(is_served, f"it is not served beside {stations.states()}, and waits for {cluster.show(session).get('waits_for')}")


@case("T1715", seconds=35)
@expected_to_fail("it is not served beside")
def both():
    lose_a_station_after_restarting("farm/1", "farm/2")


@case("T1715", seconds=20)
def control():
    lose_a_station_after_restarting("farm/1")

"""Both stations restart while a crew is out of reach, and copy each other. One is then revoked while it runs, with no flag,
so its records have been copied. No record was ever lost, and the crew has not restarted, so it must serve when it returns.
"""

from harness import Cluster, apps, case, demand, expected_to_fail, wait_for


def replace_after_restarting(*names):
    cluster = Cluster(7)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    client.must_be_served()
    crew = list(cluster.members(session))
    cluster.freeze(*crew)
    stations.kill(*names)
    stations.start(*names)
    wait_for(lambda: list(stations.states().values()) == ["up", "up"], "the stations to catch up", 0.2)
    cluster.operate("cluster", "revoke", "station", "farm/2")
    stations.kill("farm/2")
    cluster.thaw(*crew)
    is_served = client.is_served(12)
    demand(is_served, f"it is not served, and waits for {cluster.show(session).get('waits_for')}")


@case("T1751", seconds=50)
@expected_to_fail("it is not served, and waits for an operator")
def both():
    replace_after_restarting("farm/1", "farm/2")


@case("T1751", seconds=35)
def control():
    replace_after_restarting("farm/1")

"""`status` names any station that needs attention. One that has restarted, and notes nothing until it has heard from the other,
must not be called `up`: an operator goes by that before stopping the other."""

from harness import Cluster, apps, case, demand, wait_for


def restart(*stopped):
    cluster = Cluster()
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    stations.kill(*stopped)
    stations.start("farm/1")
    wait_for(lambda: stations.states()["farm/1"] != "silent", "the station to answer", 0.2)
    is_served, state = client.is_served(10), stations.states()["farm/1"]
    waits_for = cluster.show(session).get("waits_for")
    demand(is_served or state != "up", f"the station is `up` and serves nobody. The session waits for {waits_for}")


@case("T1227", seconds=25)
def while_the_other_is_down():
    restart("farm/2", "farm/1")


@case("T1227")
def control():
    restart("farm/1")

"""A site has three stations, and one is down. The others restart in turn while a crew is out of reach, and each catches up.

No disk is harmed, and `status` calls both `up`. So the session must be served when its crew is back.
"""

from harness import Cluster, apps, case, demand, say, wait_for


def restart_in_turn(*names):
    cluster = Cluster(5, stations=3)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    wait_for(lambda: set(stations.states().values()) == {"up"}, "the stations to catch up", 0.2)
    crew = list(cluster.members(session))
    stations.kill("farm/3")
    client.must_be_served()
    cluster.freeze(*crew)
    for name in names:
        stations.restart(name)
        wait_for(lambda: list(stations.states().values()) == ["up", "up", "silent"], f"{name} to catch up", 0.2)
    cluster.thaw(*crew)
    is_served = client.is_served(15)
    say(stations.states(), cluster.attempt("session", "show", session, "--handovers", 0).text)
    demand(is_served, f"not served beside two stations that were up, and waits for {cluster.show(session).get('waits_for')}")


@case("T1606", seconds=35)
def both():
    restart_in_turn("farm/1", "farm/2")


@case("T1606", seconds=20)
def control():
    restart_in_turn("farm/1")

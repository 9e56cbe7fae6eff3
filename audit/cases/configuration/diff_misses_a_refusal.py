"""`cluster diff` exits with 1 if `apply` would refuse."""

from harness import Cluster, case, changes, demand, wait_for


def compare(*dead_stations):
    cluster = Cluster()
    wait_for(lambda: "on 3 hosts" in cluster.attempt("cluster", "apply").text, "the hosts to answer")
    wait_for(lambda: list(cluster.stations.states().values()) == ["up", "up"], "the stations to answer")
    cluster.kill(2)
    cluster.stations.kill(*dead_stations)
    changes.edit(cluster.file, "101000", "101500")
    shown, applied = cluster.attempt("cluster", "diff"), cluster.attempt("cluster", "apply")
    demand(shown.status == 1 or applied.status != 2, f"`diff` saw no refusal, and `apply` said: {applied.text}")


@case("O1585")
def host_and_station_down():
    compare("farm/2")


@case("O1585")
def control():
    compare()

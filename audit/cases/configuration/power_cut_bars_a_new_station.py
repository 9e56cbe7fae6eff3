"""After a general power cut, one host of five and a station stay dead. The operator replaces the station as the manual says, and
gives the silent host up if a command asks for that. Four hosts of five answer, and no disk has been put back."""

from harness import Cluster, case, demand, say

DEAD = 4


def replace_the_station(hosts_restart: bool) -> None:
    cluster = Cluster(5)
    stations, others = cluster.stations, cluster.hosts[:DEAD]
    cluster.operate("cluster", "apply")
    cluster.kill(DEAD, *others * hosts_restart)
    stations.kill(*stations.names)
    stations.start("farm/1")
    cluster.start(*others * hosts_restart)

    stations.revoke("farm/2")
    say(cluster.attempt("cluster", "apply", "--give-up-silent-hosts").text)
    cluster.attempt("cluster", "add-stations", "--wait", "0s")
    stations.install("farm/3")
    stations.start("farm/3")
    added = cluster.attempt("cluster", "add-stations")
    demand(added.status == 0, f"the station cannot be replaced: {added.text}")


@case("T3001", seconds=35)
def with_four_hosts_of_five() -> None:
    replace_the_station(hosts_restart=True)


@case("T3001", seconds=25)
def control() -> None:
    replace_the_station(hosts_restart=False)

"""Both stations are started, one on a new disk, and the operator gives the word at once. Success must mean that it was taken."""

import shutil

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, wait_for


def give_the_word(waits):
    cluster = Cluster(start=False, has_network=True)
    stations = cluster.stations
    stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("job", apps.notes())
    stations.kill(*stations.names)
    shutil.rmtree(stations.data("farm/2"))
    # This stands for the moment in which they have yet to dial the hosts.
    links = [(FIRST_HOST + host, FIRST_STATION + number) for host in cluster.hosts for number in (0, 1)]
    cluster.network.impose(links, loss=1)
    stations.start(*stations.names)
    if waits:
        cluster.network.impose(links)
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the session to ask for the word", 0.2)
    done = cluster.attempt("cluster", "add-stations", "--disks-are-current")
    cluster.network.impose(links)
    demand(done.status or client.is_served(10), f"it exited with 0, and the session is {cluster.state(session)}: {done.text}")
    demand(not (waits and done.status), done.text)


@case("O1611", seconds=40)
def before_they_have_dialled():
    give_the_word(waits=False)


@case("O1611")
def control():
    give_the_word(waits=True)

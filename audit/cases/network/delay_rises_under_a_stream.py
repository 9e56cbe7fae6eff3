"""A client must go on being served if its path becomes longer, and carries as much as before.

It sends 300 kB a second, which is a little less than the reference workload.
"""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, advisory, apps, case, demand, wait, wait_for

RATE = 300


def rise(round_trip_s):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    client.stream(RATE, bytes(1000))
    wait_for(lambda: client.acknowledged > 3 * RATE, "the stream to be served")
    uplinks = [(OPERATOR, FIRST_HOST + host) for host in cluster.hosts]
    cluster.network.impose(uplinks + [link[::-1] for link in uplinks], hold_s=round_trip_s / 2)
    time.sleep(6)
    demand(wait(lambda: client.offered - client.acknowledged < RATE, 15), f"the client falls ever further behind: {client}")


@case("T15", seconds=15)
@advisory("a busy machine adds delay of its own")
def by_140_ms():
    rise(0.14)


@case("T15", seconds=15)
def by_220_ms():
    rise(0.22)


@case("T15", seconds=240)
def moves_on_a_long_path():
    """The round trip is 220 ms throughout. Not every move can show it, so there are many."""
    cluster = Cluster(has_network=True)
    uplinks = [(OPERATOR, FIRST_HOST + host) for host in cluster.hosts]
    cluster.network.impose(uplinks + [link[::-1] for link in uplinks], hold_s=0.11)
    session, client = cluster.serve("turbine", apps.probe())
    client.stream(200, bytes(1000))
    time.sleep(4)
    for move in range(1, 31):
        cluster.attempt("session", "move", session, "--to", (client.source + 1) % 3)
        time.sleep(5)
        demand(client.offered - client.acknowledged < 300, f"a move starved the stream, at move {move}: {client}")


@case("T15", seconds=15)
def after_a_slow_first_turn():
    """Stations are 180 ms away too. The first report leaves before any commit, and is the only one to wait for no note."""
    cluster = Cluster(has_network=True)
    uplinks = [(OPERATOR, FIRST_HOST + host) for host in cluster.hosts]
    cluster.network.impose(uplinks + [link[::-1] for link in uplinks], hold_s=0.09)
    _, client = cluster.serve("turbine", apps.spinner())
    client.send(apps.steps(100e6))
    client.stream(200, apps.steps(1) + bytes(992))
    demand(wait(lambda: client.acknowledged > 800, 12), f"the client falls ever further behind: {client}")

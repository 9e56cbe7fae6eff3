"""Inputs of 64 KiB that take up to half of a thin uplink must be served as before, once a second of loss is over."""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, advisory, apps, case, demand, wait


def fade(loss, rate, queue_s):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    uplinks = [(OPERATOR, FIRST_HOST + host) for host in cluster.hosts]
    link = {"mbit": 20, "queue_s": queue_s, "hold_s": 0.003}
    cluster.network.impose(uplinks, **link)
    client.stream(rate, bytes(65536))
    time.sleep(3)
    cluster.network.impose(uplinks, loss=loss, **link)
    time.sleep(1)
    cluster.network.impose(uplinks, **link)
    time.sleep(2)
    demand(wait(lambda: client.offered - client.acknowledged < 4, 15), f"the backlog was never worked off: {client}")


@case("H14", seconds=25)
@advisory("a busy machine delays packets as a longer queue would")
def with_a_short_queue():
    fade(0.3, 15, 0.05)


@case("H21", seconds=25)
def with_a_long_queue():
    fade(0.3, 20, 0.2)


@case("H21", seconds=10, cores=2)
def control():
    fade(0, 20, 0.2)

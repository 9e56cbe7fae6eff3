"""With no fault, a client must not be refused while its link is busy with its own inputs.

The link carries 1 Mbit/s from the ground, and has room for 2 s of that. The client offers 700 kB at once.
"""

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, advisory, apps, case, demand, expected_to_fail


def upload(mbit, queue_s):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=mbit, queue_s=queue_s)
    client.must_be_served()
    is_served = client.is_served(15, *[bytes(1000)] * 700 * mbit)
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(is_served, f"the inputs were not served: {client}")


@case("T12", seconds=20)
@expected_to_fail("refused with no fault")
def upwards():
    upload(1, 2)


@case("T12", seconds=15)
@advisory("it needs a machine that keeps up")
def control():
    upload(4, 0.1)

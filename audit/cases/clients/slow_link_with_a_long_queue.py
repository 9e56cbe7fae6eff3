"""With no fault, a client must not be refused while its link is busy with its own inputs.

The link carries 1 Mbit/s from the ground, and has room for 2 s of that. The client offers 700 kB at once.
"""

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, advisory, apps, case, demand, wait


def upload(mbit, queue_s, length=1000):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=mbit, queue_s=queue_s)
    client.must_be_served()
    is_served = client.is_served(15, *[bytes(length)] * (700_000 * mbit // length))
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(is_served, f"the inputs were not served: {client}")


@case("T12", seconds=20)
@advisory("a stall of a busy machine counts as a fault")
def upwards():
    upload(1, 2)


@case("T12", seconds=20)
@advisory("a stall of a busy machine counts as a fault")
def downwards():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=4, queue_s=1)
    client.send(*[apps.broadcast(700, 1000)] * 4)
    client.stream(10, b"note")
    has_all = wait(lambda: client.output_count > 2800, 20)
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(has_all, f"the outputs did not come: {client}")


@case("T12", seconds=20, cores=3)
@advisory("the bug is open, and shows in about one run in ten")
def with_inputs_that_take_half_a_second_each():
    upload(1, 2, 65536)


@case("T12", seconds=20, cores=3)
def with_outputs_that_take_half_a_second_each():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=1, queue_s=2)
    client.must_be_served()
    client.send(apps.broadcast(10, 65536))
    has_all = wait(lambda: client.output_count > 10, 20)
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(has_all, f"the outputs did not come: {client}")


@case("T12", seconds=15)
@advisory("it needs a machine that keeps up")
def control():
    upload(4, 0.1)

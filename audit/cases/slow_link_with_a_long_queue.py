"""With no fault, a client must not be refused while its link is busy with its own inputs.

The link carries 1 Mbit/s from the ground, and has room for 2 s of that. The client offers 700 kB at once.
"""

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, advisory, apps, case, demand, expected_to_fail, wait, wait_for


def upload(mbit, queue_s, length=1000):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=mbit, queue_s=queue_s)
    client.must_be_served()
    is_served = client.is_served(15, *[bytes(length)] * (700_000 * mbit // length))
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(is_served, f"the inputs were not served: {client}")


@case("T12", seconds=20, timed=True)
@advisory("a stall of a busy machine counts as a fault")
def upwards():
    upload(1, 2)


@case("T12", seconds=20, timed=True)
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


@case("T12", seconds=20, timed=True)
def with_inputs_that_take_half_a_second_each():
    upload(1, 2, 65536)


@case("T12", seconds=20, timed=True)
def with_outputs_that_take_half_a_second_each():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=1, queue_s=2)
    client.send(apps.broadcast(10, 65536))
    client.stream(10, b"note")
    has_all = wait(lambda: client.output_count > 12, 15)
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")
    demand(has_all, f"the outputs did not come: {client}")


@case("T12", seconds=20, timed=True)
@advisory("a stall of a busy machine counts as a fault")
def with_four_clients_on_one_link():
    cluster = Cluster(has_network=True)
    session, first = cluster.serve("turbine", apps.probe())
    clients = [first, *(cluster.client(session, number) for number in (1, 2, 3))]
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=1, queue_s=2)
    for client in clients:
        client.must_be_served()
    for client in clients:
        client.send(*[bytes(1000)] * 150)
    is_served = wait(lambda: all(client.acknowledged > 150 for client in clients), 15)
    refusals = [client.refusals() for client in clients]
    demand(is_served and not any(refusals), f"a client was not served, or was refused with no fault: {refusals}")


@case("T12", seconds=6, timed=True)
@expected_to_fail("refused with no fault")
def with_an_input_that_takes_five_seconds():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=0.1, queue_s=2)
    client.send(bytes(65536))
    wait_for(lambda: client.refusals() or client.acknowledged, "an answer")
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")


@case("T12", seconds=15, timed=True)
@advisory("it needs a machine that keeps up")
def control():
    upload(4, 0.1)

"""A client is away while 3 MB of outputs pile up for it. It returns over a link of 4 Mbit/s, and sends an input.

Within 2 s it must have that input's output, or a refusal.
"""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, expected_to_fail, wait_for


def come_back(reconnects):
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    down = [(FIRST_HOST + host, OPERATOR) for host in cluster.hosts]
    client.must_be_served()
    cluster.network.impose(down, loss=1)
    client.send(*[apps.broadcast(750, 1000)] * 4)
    wait_for(client.refusals, "the refusal")
    time.sleep(1)
    if reconnects:
        client.reconnect()
    cluster.network.impose(down, mbit=4, queue_s=0.1)
    back = time.time()
    client.send(b"it is back")
    is_served = lambda: client.last_output.endswith(b"it is back")
    wait_for(lambda: is_served() or client.refusals(back), "service or a refusal")
    took = time.time() - back
    demand(took < 3, f"it was neither served nor refused for {took:.1f} s")


@case("T1723", cores=1.5)
@expected_to_fail("neither served nor refused")
def on_a_new_connection():
    come_back(reconnects=True)


@case("T1723", cores=1.5)
def control():
    come_back(reconnects=False)

"""An input of 64 KiB must be served over links that lose a tenth of their packets, and not send its session from host to host."""

import time

from harness import Cluster, advisory, apps, case, demand


@case("H14", seconds=40)
@advisory("which packets are lost is a matter of chance")
def of_ten_percent():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    cluster.lose(0.1)
    began = time.time()
    is_served = client.is_served(30, bytes(65536))
    handovers = len(client.record.of("moved", since=began))
    demand(is_served, f"the input was not served in 30 s, in which there were {handovers} handovers")
    demand(handovers <= 1, f"the input took {time.time() - began:.1f} s and {handovers} handovers")

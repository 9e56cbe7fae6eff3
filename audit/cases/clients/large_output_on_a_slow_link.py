"""A headset on a steady link of 192 kbit/s must get an output of 64 KiB, which takes 2.7 s."""

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset, Radio


@case("H15")
def one_output():
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.probe())
    radio = Radio(cluster)
    radio.bytes_a_second_down = 24_000
    headset = Headset(radio, cluster.token(session, 1))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    sender.must_be_served(apps.broadcast(1, 65536))
    wait(lambda: headset.outputs == 2, 40)
    demand(headset.outputs == 2, f"after 40 s and {len(radio.kept_open) // 2} connections: {headset}")

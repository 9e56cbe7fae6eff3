"""The JavaScript client must get through to its terminal over a link whose round trip is long."""

from harness import Cluster, apps, case, demand, wait
from harness.headset import Headset, Radio


def over(seconds):
    cluster = Cluster()
    radio, session = Radio(cluster), cluster.create("s", apps.echo())
    radio.delay_down_s = seconds
    headset = Headset(radio, cluster.token(session))
    headset.send("x")
    demand(wait(lambda: headset.outputs, 20), f"it was never served: {headset}")


@case("O105")
def of_one_second():
    over(1)


@case("O105")
def control():
    over(0.8)

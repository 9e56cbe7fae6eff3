"""A command's writes block, so a terminal that stalls for 2.5 s must not cost its only client the reply."""

import time
import types

import command_outruns_its_client
from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset

OUTPUTS = 16 * 100


def downloads(pause_s):
    cluster = Cluster()
    session = cluster.create("s", apps.command(command_outruns_its_client.SOURCE.replace("n < 40", "n < 100")))
    cluster.wait_until_whole(session)
    headset = Headset(types.SimpleNamespace(address=cluster.address("t0")), cluster.token(session))
    headset.send("dump\n")
    wait_for(lambda: headset.outputs, "the first output")
    cluster.freeze("t0")
    time.sleep(pause_s)
    cluster.thaw("t0")
    wait(lambda: headset.outputs >= OUTPUTS or headset.ending, 60)
    demand(headset.outputs == OUTPUTS, f"it got too few of {OUTPUTS} outputs: {headset}")


@case("O141")
def for_2500_ms():
    downloads(2.5)


@case("O141")
def control():
    downloads(1.5)

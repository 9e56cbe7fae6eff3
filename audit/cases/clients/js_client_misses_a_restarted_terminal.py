"""Node.js reports a refused connection with `error` and no `close`. The client must dial again at once all the same."""

import time
import types

import command_outruns_its_client
from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset


def returns(down_s):
    cluster = Cluster()
    session = cluster.create("s", apps.echo())
    cluster.wait_until_whole(session)
    headset = Headset(types.SimpleNamespace(address=cluster.address("t0")), cluster.token(session))
    headset.stream(50, "x")
    wait_for(lambda: headset.acknowledged, "service")
    cluster.kill("t0")
    time.sleep(down_s)
    cluster.start("t0")
    back_at, offered = time.time(), headset.offered
    wait_for(lambda: headset.acknowledged > offered, "service again")
    took = time.time() - back_at
    demand(took < 1, f"it was served again only {took:.1f} s after its terminal was back")


@case("O140")
def down_for_300_ms():
    returns(0.3)


@case("O140")
def down_for_6_s():
    returns(6.3)


@case("O140")
def control():
    returns(0)


def downloads(down_s):
    cluster, outputs = Cluster(), 16 * 400
    session = cluster.create("s", apps.command(command_outruns_its_client.SOURCE.replace("n < 40", "n < 400")))
    cluster.wait_until_whole(session)
    headset = Headset(types.SimpleNamespace(address=cluster.address("t0")), cluster.token(session))
    headset.send("dump\n")
    wait_for(lambda: headset.outputs, "the first output")
    cluster.kill("t0")
    time.sleep(down_s)
    cluster.start("t0")
    wait(lambda: headset.outputs >= outputs or headset.ending, 60)
    demand(headset.outputs == outputs, f"it got too few of {outputs} outputs: {headset}")


@case("O140")
def during_a_long_reply():
    downloads(0.5)


@case("O140")
def control_of_a_long_reply():
    downloads(0)

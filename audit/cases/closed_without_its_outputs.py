"""`closed` says that the client has all its outputs. The terminal stalls for 3 s during a close."""

import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, Radio


@case("O30", seconds=35)
def terminal_stalls():
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.probe())
    radio = Radio(cluster)
    headset = Headset(radio, cluster.token(session, 1))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    radio.bytes_a_second_down = 500_000
    sender.must_be_served(*[apps.broadcast(100, 10_000)] * 14)
    wait_for(lambda: sender.output_count == 1414, "the sender's outputs")
    close = cluster.operate_in_background("session", "close", "s", "--wait", "60s")
    wait_for(lambda: cluster.state(session) == "closing", "the close")
    cluster.freeze("t0")
    time.sleep(3)
    cluster.thaw("t0")
    wait(lambda: headset.ending, 90)
    say(headset, "; the close exited with", close.wait(), "and said:", (cluster.directory / "operator.log").read_text().strip())
    demand(headset.outputs == 1401, f"told `{headset.ending}` with {headset.outputs} of 1401 outputs")

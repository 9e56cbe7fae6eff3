"""One host of four dies while an app holds its client's only input. The source goes on saying that the app is holding it.

After one fault with a standby there is no refusal, and a refusal's reason must be true.
"""

import time

from harness import Cluster, apps, case, demand, need, wait_for
from held_inputs_are_called_unreachable import APP


def hold(loses_a_follower, loses_the_source=False):
    cluster = Cluster(4)
    session, client = cluster.serve("s", apps.from_text(APP.replace("SECONDS", "12"), "clock = true\ntimers = true"))
    client.send(b"the first input")
    time.sleep(2.5)
    need(not client.acknowledged and not client.refusals(), f"the input is not being held: {client}")
    if loses_a_follower:
        cluster.kill(next(host for host in cluster.members(session) if host != client.source))
    if loses_the_source:
        cluster.kill(client.source)
    wait_for(lambda: client.acknowledged, "the hold to end")
    demand(not client.refusals(), f"with one input and no outputs it was told {[it[-1] for it in client.record.of('refused')]}")


@case("T1212")
def after_a_follower_dies():
    hold(loses_a_follower=True)


@case("T1212")
def after_the_source_dies():
    hold(loses_a_follower=False, loses_the_source=True)


@case("T1212")
def control():
    hold(loses_a_follower=False)

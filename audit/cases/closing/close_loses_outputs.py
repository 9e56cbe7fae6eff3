"""A close without --force must not end a connected headset before it has all its outputs.

The headset is on a link of 1 Mbit/s, and is downloading 3 MB.
"""

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset, Listener, Radio

OUTPUTS = 301


@case("O11", seconds=30)
def behind_a_slow_link():
    cluster = Cluster()
    session, radio = cluster.create("turbine", apps.probe()), Radio(cluster)
    radio.bytes_a_second_down = 125_000
    headset = Headset(radio, cluster.token(session))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset to be served")
    expert = cluster.client(session, 1)
    expert.must_be_served(*[apps.broadcast(100, 10_000)] * 3)
    wait_for(lambda: expert.output_count == 303 and headset.outputs > 5, "the outputs to flow")

    close = cluster.attempt("session", "close", "turbine", "--wait", "60s")
    wait(lambda: headset.ending, 90)
    demand(
        headset.outputs == OUTPUTS,
        f"close exited with {close.status}, and the headset, which never went away, was told {headset.ending} with "
        f"{headset.outputs} of its {OUTPUTS} outputs",
    )


@case("O11", seconds=35)
def to_a_headset_that_sends_nothing_but_pongs():
    """It confirms nothing until it has the whole download, which takes longer than a terminal waits to hear from it."""
    cluster = Cluster()
    session, radio = cluster.create("turbine", apps.probe()), Radio(cluster)
    radio.bytes_a_second_down = 125_000
    headset = Listener(radio, cluster.token(session))
    wait_for(lambda: headset.is_served, "the headset to be served")
    expert = cluster.client(session, 1)
    expert.must_be_served(*[apps.broadcast(100, 10_000)] * 3)
    wait_for(lambda: expert.output_count == 303 and headset.outputs > 5, "the outputs to flow")
    close = cluster.attempt("session", "close", "turbine", "--wait", "60s")
    demand(
        headset.outputs == 300,
        f"close exited with {close.status} when the headset, which never went away, had {headset.outputs} of 300 outputs",
    )

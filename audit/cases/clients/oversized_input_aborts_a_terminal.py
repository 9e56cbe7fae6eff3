"""A headset sends an input of 170 kB, which is over the limit. Only its own connection may end.

The abort came from a debug assertion, so this needs a build that has those, as the cases' default has.
"""

from harness import Cluster, apps, case, demand, wait


def send_too_much(size):
    cluster = Cluster()
    cluster.may_crash = True
    session, careless = cluster.serve("s", apps.echo())
    other = cluster.client(session, 1)
    other.must_be_served()
    careless.send(bytes(size))
    demand(not wait(lambda: not cluster.is_running("t0"), 5), "one oversized input ended the terminal")
    demand(other.is_served(5), f"the other client is not served: {other}")


@case("H1213")
def over_the_limit_on_frames():
    send_too_much(170_000)


@case("H1213")
def control():
    """It is over only the limit on payloads."""
    send_too_much(70_000)

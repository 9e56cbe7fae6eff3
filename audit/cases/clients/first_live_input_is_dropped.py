"""docs/live-data.md: a dependent item is dropped only if the one before it was, or was an earlier client's.

Trigger: a token's first use is with `afresh`, which that page allows, and its first live input is marked as dependent.
"""

from harness import Cluster, apps, case, demand, expected_to_fail, machine, wait_for
from harness.drivers import DRIVERS, Driver


def send_first(*flags: str) -> None:
    cluster = Cluster()
    session = cluster.create("job", apps.from_text((machine.FILES / "mirror.wat").read_text()))
    url = "ws://{}:{}/v1/session".format(*cluster.address("t0"))
    client = Driver(DRIVERS["javascript"], [url], cluster.token(session), *flags)
    wait_for(lambda: client.said("serving"), "the client to be served")
    client.tell("live", 600_000, 0, 1, b"the first change")
    wait_for(lambda: client.said("live-sent") or client.said("live-dropped"), "word of the input")
    demand(not client.said("live-dropped"), "the first live input was dropped")


@case("O3322")
@expected_to_fail("the first live input was dropped")
def when_joining_afresh() -> None:
    send_first("afresh")


@case("O3322")
def control() -> None:
    send_first()

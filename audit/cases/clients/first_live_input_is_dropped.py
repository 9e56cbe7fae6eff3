"""docs/live-data.md: a dependent item is dropped only if the one before it was, or was an earlier client's.

Trigger: a token's first use is with `afresh`, which that page allows, and its first live input is marked as dependent.
"""

from harness import Cluster, apps, case, demand, machine, wait_for
from harness.drivers import DRIVERS, Driver


def is_first_dropped(language: str, *flags: str, has_predecessor: bool = False) -> bool:
    cluster = Cluster()
    session = cluster.create("job", apps.from_text((machine.FILES / "mirror.wat").read_text()))
    if has_predecessor:
        cluster.client(session).must_be_served(b"earlier")
    address = "ws://{}:{}/v1/session".format(*cluster.address("t0"))
    client = Driver(DRIVERS[language], [address], cluster.token(session), *flags)
    wait_for(lambda: client.said("serving"), "the client to be served")
    client.tell("live", 600_000, 0, 1, b"the first change")
    wait_for(lambda: client.said("live-sent") or client.said("live-dropped"), "word of the input")
    return bool(client.said("live-dropped"))


def send_first(*flags: str, language: str = "javascript") -> None:
    demand(not is_first_dropped(language, *flags), "the first live input was dropped")


@case("O3322")
def when_joining_afresh() -> None:
    send_first("afresh")


@case("O3322")
def in_csharp() -> None:
    send_first("afresh", language="csharp")


@case("O3322")
def after_another_process() -> None:
    demand(is_first_dropped("javascript", "afresh", has_predecessor=True), "it may depend on a dropped input, and was sent")


@case("O3322")
def after_another_process_in_csharp() -> None:
    demand(is_first_dropped("csharp", "afresh", has_predecessor=True), "it may depend on a dropped input, and was sent")


@case("O3322")
def control() -> None:
    send_first()

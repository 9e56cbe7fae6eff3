"""A client's transient outputs on a track are numbered from 1, each number has one value, and joining afresh reuses none.

Trigger: the client is away until it expires, and then joins afresh.
"""

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.drivers import DRIVERS, Driver

# It repeats each input as a transient output, and tells everybody why a client has left.
APP = """(module
 (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
 (import "statite_v1" "send_transient" (func $transient (param i32 i32 i32 i32 i32) (result i32)))
 (memory (export "memory") 1)
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $transient (local.get $client) (i32.const 1) (i32.const 0) (i32.const 0)
   (call $payload (i32.const 0) (i32.const 64)))))
 (func (export "statite_left") (param i32) (param $why i32)
  (i32.store8 (i32.const 0) (local.get $why))
  (drop (call $broadcast (i32.const 0) (i32.const 1)))))"""
AWAY, EXPIRED = b"\0", b"\1"


def watch(cluster: Cluster, token: str, overlay: bytes) -> list[int]:
    """A new process joins afresh, is shown an overlay and ends. Returns the numbers of those that came."""
    client = Driver(DRIVERS["javascript"], ["ws://{}:{}/v1/session".format(*cluster.address("t0"))], token, "afresh")
    wait_for(lambda: client.said("serving"), "the client to be served")
    # On a busy machine a transient output may be dropped.
    wait_for(lambda: client.send(overlay) or wait(lambda: client.said("transient"), 5), "an overlay")
    client.process.kill()
    return [int(number) for _, number, *_ in client.said("transient")]


def join_again(*, expires: bool) -> None:
    cluster = Cluster()
    session, colleague = cluster.serve("job", apps.from_text(APP, limits='client_expiry = "3s"' * expires))
    token = cluster.token(session, 1)
    first = watch(cluster, token, b"tighten the bolt")[-1]
    wait_for(lambda: (EXPIRED if expires else AWAY) in colleague.outputs(), "the client to leave")
    second = watch(cluster, token, b"loosen the bolt")[0]
    demand(second > first, f"a number was used again: 'tighten the bolt' had {first}, and 'loosen the bolt' then had {second}")


@case("O2921", seconds=12)
def after_it_has_expired() -> None:
    join_again(expires=True)


@case("O2921")
def control() -> None:
    join_again(expires=False)

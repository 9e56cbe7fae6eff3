"""An input that has run out of memory must get its second try straight after a collection, even if its client is congested.

This app has room for one piece of garbage, and each input leaves one. Only client 0's inputs need that room.
The steps of a collection send to that client, which is therefore congested when they end.
"""

from harness import Cluster, apps, case, demand, wait_for


def send_five(outputs_per_step: int) -> None:
    send = "(drop (call $send (i32.const 0) (i32.const 0) (i32.const 65536)))" * outputs_per_step
    text = f"""(module {apps.IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $left (mut i32) (i32.const 0))
     (func (export "statite_collect") (global.set $left (i32.const 8)) (call $continues))
     (func (export "statite_retry") (param i32) (result i32) {send}
      (global.set $is_full (i32.const 0))
      (global.set $left (i32.sub (global.get $left) (i32.const 1))) (global.get $left))
     (func (export "statite_input") (param $client i32) (param i32)
      (if (i32.and (global.get $is_full) (i32.eqz (local.get $client))) (then (drop (memory.grow (i32.const 1000))) unreachable))
      (global.set $is_full (i32.const 1))))"""
    app = apps.from_text(text, limits="memory_mib = 1\nsuspend_after_failures = 16")
    cluster = Cluster()
    session, client = cluster.serve("job", app)
    other = cluster.client(session, 1)
    other.stream(200, b"other")
    wait_for(lambda: other.acknowledged, "the other client")
    client.send(*[b"work"] * 5)
    wait_for(lambda: client.acknowledged == 5, "the acknowledgements")
    demand(not client.failed, f"{len(client.failed)} of 5 sound inputs failed")


@case("O2241")
def under_back_pressure() -> None:
    send_five(15)


@case("O2241")
def control() -> None:
    send_five(0)

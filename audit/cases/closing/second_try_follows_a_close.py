"""A close that comes during a collection of garbage must stop the input that the collection is for, like any other."""

import time

from harness import Cluster, Service, apps, case, demand, wait

WORK = "(loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 10000000))))"


@case("O2242")
def while_an_effect_is_unanswered() -> None:
    text = f"""(module (import "statite_v1" "turn_continues" (func $continues))
     (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
     (import "statite_v1" "clock" (func $clock (result i64)))
     (memory 1) (data (i32.const 0) "/e") (global $is_full (mut i32) (i32.const 1)) (global $until (mut i64) (i64.const 0))
     (func (export "statite_start") (param i32) (drop (call $effect (i32.const 0) (i32.const 2) (i32.const 0) (i32.const 16))))
     (func (export "statite_answer") (param i64 i32 i32))
     (func (export "statite_collect") (global.set $until (i64.add (call $clock) (i64.const 4000000000))) (call $continues))
     (func (export "statite_retry") (param i32) (result i32) (local $work i32) {WORK}
      (global.set $is_full (i32.const 0)) (i64.lt_u (call $clock) (global.get $until)))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))))"""
    cluster = Cluster()
    service = Service(cluster)
    service.available = False
    session, client = cluster.serve("job", apps.from_text(text, f'clock = true\nservice = "{service.url}"', "memory_mib = 1"))
    client.send(b"work")
    time.sleep(0.7)
    cluster.operate_in_background("session", "close", session)
    demand(not wait(lambda: client.acknowledged, 5), f"an input ran after the close had begun: {client}")

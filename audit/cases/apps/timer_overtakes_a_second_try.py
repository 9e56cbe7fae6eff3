"""O1428: an input's second try follows the steps of its collection, before any other event can fill the memory again.

This app has room for one piece of garbage. An input needs that room, and a tick every 10 ms takes it if it is free.
"""

from harness import Cluster, apps, case, demand


def send_three(steps):
    text = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $left (mut i32) (i32.const 0))
     (func $tick (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 10000000)))))
     (func (export "statite_start") (param i32) (call $tick))
     (func (export "statite_timer") (param i64) (global.set $is_full (i32.const 1)) (call $tick))
     (func (export "statite_collect") (local $work i32)
      (loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 100000000))))
      (global.set $left (i32.const {steps})) (call $continues))
     (func (export "statite_retry") (param i32) (result i32)
      (global.set $is_full (i32.const 0))
      (global.set $left (i32.sub (global.get $left) (i32.const 1))) (global.get $left))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))
      (global.set $is_full (i32.const 1))))"""
    if not steps:
        text = text.replace("(call $continues))", "(global.set $is_full (i32.const 0)))")
    cluster = Cluster()
    session, client = cluster.serve("job", apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 1"))
    for _ in range(3):
        client.must_be_served(b"work")
    demand(not client.failed, f"{len(client.failed)} of 3 sound inputs failed, and the session is {cluster.state(session)}")


@case("O1622")
def it_collects_in_one_step():
    send_three(steps=1)


@case("O1622")
def its_steps_take_several_batches():
    send_three(steps=200)


@case("O1622")
def control():
    send_three(steps=0)

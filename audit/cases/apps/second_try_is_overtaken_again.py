"""An input's second try follows its collection, before any other event can fill the memory again.

This app has room for one piece of garbage, and each input or tick leaves one.
"""

from harness import Cluster, apps, case, demand, wait_for

WORK = "(loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 10000000))))"
STEPS = "(global.set $left (i32.const 3)) (call $continues)"
HOLD = "(call $hold (i32.const 1)) (drop (call $timer_set (i64.const 2) (i64.add (call $clock) (i64.const 30000000))))"


def send_from(count, collection, size=4, ticks=False, moves=False):
    text = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (import "statite_v1" "hold_inputs" (func $hold (param i32)))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $left (mut i32) (i32.const 0))
     (func $tick (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 10000000)))))
     (func (export "statite_start") (param i32) {"(call $tick)" * ticks})
     (func (export "statite_timer") (param i64)
      (global.set $is_full (i64.eq (local.get 0) (i64.const 1)))
      (if (global.get $is_full) (then (call $tick)) (else (call $hold (i32.const 0)))))
     (func (export "statite_collect") (local $work i32) {WORK} {collection})
     (func (export "statite_retry") (param i32) (result i32) (local $work i32) {WORK}
      (global.set $is_full (i32.const 0))
      (global.set $left (i32.sub (global.get $left) (i32.const 1))) (global.get $left))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))
      (global.set $is_full (i32.const 1))))"""
    cluster = Cluster()
    app = apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 1\nsuspend_after_failures = 16")
    session, first = cluster.serve("job", app)
    clients = [first] + [cluster.client(session, number) for number in range(1, count)]
    wait_for(lambda: all(client.served for client in clients), "the clients")
    for sent in range(3, 25, 3):
        for client in clients * 3:
            client.send(b"w" * size)
        for target in range(3 * moves):
            cluster.attempt("session", "move", "job", "--to", target)
        wait_for(lambda: all(client.acknowledged >= sent for client in clients), "the acknowledgements")
        failed = sum(len(client.failed) for client in clients)
        demand(not failed, f"{failed} of {sent * count} sound inputs failed")


@case("O1762", seconds=30)
def large_inputs_behind_a_hold():
    send_from(4, HOLD, 40000)


@case("O1762", seconds=30)
def control():
    send_from(1, HOLD, 40000)

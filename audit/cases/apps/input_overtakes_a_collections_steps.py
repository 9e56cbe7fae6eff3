"""docs/app-interface.md: a turn that calls `turn_continues` is followed by its steps, before any other event.

Each input of this app fills its memory with garbage, and its collector finishes in a step. No input may fail.
"""

from harness import Cluster, apps, case, demand, wait

SWEEP = "(global.set $is_full (i32.const 0))"


def send_twice(collect):
    text = f"""(module {apps.IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (global $is_full (mut i32) (i32.const 0))
     (func (export "statite_collect") {collect})
     (func (export "statite_retry") (param i32) (result i32) {SWEEP} (i32.const 0))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))
      (global.set $is_full (i32.const 1))
      (drop (call $send (local.get 0) (i32.const 0) (i32.const 1)))))"""
    _, client = Cluster().serve("job", apps.from_text(text, limits="memory_mib = 1"))
    client.must_be_answered(b"work")
    client.must_be_served(b"work")
    wait(lambda: client.failed or client.output_count == 2, 20)
    demand(not client.failed, "the input ran before the collection's step, and failed")


@case("O1428")
def it_collects_in_a_step():
    send_twice("(call $continues)")


@case("O1428")
def control():
    send_twice(SWEEP)

"""An app collects in steps for 8 s, and its session moves more often than that. The input's second try must still come."""

import time

from harness import Cluster, apps, case, demand, need, say, wait


def send_one(moves):
    text = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $end (mut i64) (i64.const 0))
     (func (export "statite_collect")
      (global.set $is_full (i32.const 0)) (drop (call $send (i32.const 0) (i32.const 0) (i32.const 1)))
      (global.set $end (i64.add (call $clock) (i64.const 8000000000))) (call $continues))
     (func (export "statite_retry") (param i32) (result i32) (local $work i32)
      (loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 100000))))
      (i64.lt_u (call $clock) (global.get $end)))
     (func (export "statite_timer") (param i64))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))))"""
    cluster = Cluster()
    _, client = cluster.serve("job", apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 1"))
    client.send(b"work")
    end, target = time.time() + 120, 0
    while not wait(lambda: client.acknowledged or client.output_count > 3, 0.7):
        need(time.time() < end, "the collections did not end")
        if moves:
            say(cluster.attempt("session", "move", "job", "--to", (target := (target + 1) % 3)).text, client)
    demand(client.acknowledged, f"the input has had no second try after {client.output_count} collections")


@case("H1626", seconds=25, cores=3)
def it_moves_during_each():
    send_one(moves=True)


@case("H1626", cores=3)
def control():
    send_one(moves=False)

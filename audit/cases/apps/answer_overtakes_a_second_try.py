"""An input's second try follows the steps of its collection, before any other event can fill the memory again.

This app has room for one piece of garbage, which an input needs. It polls its service, and each answer takes that room.
"""

import time

from harness import Cluster, Service, apps, case, demand


class SlowService(Service):
    def apply(self, headers, body):
        time.sleep(0.3)
        return super().apply(headers, body)


def send_three(polls):
    text = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
     (memory 1) (data (i32.const 16) "/x") (global $is_full (mut i32) (i32.const 1)) (global $end (mut i64) (i64.const 0))
     (func $poll (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 32) (i32.const 16))))
     (func (export "statite_start") (param i32) {"(call $poll)" * polls})
     (func (export "statite_answer") (param i64 i32 i32) (global.set $is_full (i32.const 1)) (call $poll))
     (func (export "statite_timer") (param i64))
     (func (export "statite_collect") (global.set $end (i64.add (call $clock) (i64.const 1000000000))) (call $continues))
     (func (export "statite_retry") (param i32) (result i32) (local $work i32)
      (loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 60000000))))
      (global.set $is_full (i32.const 0)) (i64.lt_u (call $clock) (global.get $end)))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))
      (global.set $is_full (i32.const 1))))"""
    cluster = Cluster()
    grants = f'clock = true\ntimers = true\nservice = "{SlowService(cluster).url}"'
    session, client = cluster.serve("job", apps.from_text(text, grants, "memory_mib = 1"))
    for _ in range(3):
        client.must_be_served(b"work")
    demand(not client.failed, f"{len(client.failed)} of 3 sound inputs failed, and the session is {cluster.state(session)}")


@case("O1722", cores=1.5)
def an_answer_comes_during_the_steps():
    send_three(polls=True)


@case("O1722", cores=1.5)
def control():
    send_three(polls=False)

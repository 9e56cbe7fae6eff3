"""No fault and no operator: an app collects its garbage in short steps for 4 s. The input's second try must follow."""

from harness import Cluster, apps, case, demand, wait_for


def send_one(collection_ms):
    text = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $end (mut i64) (i64.const 0))
     (func (export "statite_collect")
      (global.set $is_full (i32.const 0)) (drop (call $send (i32.const 0) (i32.const 0) (i32.const 1)))
      (global.set $end (i64.add (call $clock) (i64.const {collection_ms}000000))) (call $continues))
     (func (export "statite_retry") (param i32) (result i32) (local $work i32)
      (loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 10000))))
      (i64.lt_u (call $clock) (global.get $end)))
     (func (export "statite_timer") (param i64))
     (func (export "statite_input") (param i32 i32)
      (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))))"""
    cluster = Cluster()
    _, client = cluster.serve("job", apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 1"))
    client.send(b"work")
    wait_for(lambda: client.acknowledged or client.output_count > 3, "the second try or a fourth collection")
    moves = sum("Fencing" in line and "TooSlow" in line for host in cluster.hosts for line in cluster.log(host).splitlines())
    demand(client.acknowledged, f"the input has had no second try, and {moves} sources have been fenced as too slow")


@case("H1726", seconds=25, cores=3)
def it_takes_4_s():
    send_one(4000)


@case("H1726", cores=3)
def control():
    send_one(200)

"""An app whose periodic timer has fallen behind must still be given its inputs.

It ticks every 10 ms, and an input sets how long each tick works. With 12 ms, the timer is due again as its turn ends.
"""

import struct
import time

from harness import Cluster, apps, case, demand

APP = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (memory 1)
 (global $work (mut i64) (i64.const 0))
 (func (export "statite_start") (param i32) (drop (call $timer_set (i64.const 1) (i64.const 0))))
 (func (export "statite_timer") (param i64) (local $began i64) (local $left i32)
  (local.set $began (call $clock))
  (drop (call $timer_set (i64.const 1) (i64.add (local.get $began) (i64.const 10000000))))
  (loop $busy
   (local.set $left (i32.const 100000))
   (loop $spin (i32.store (i32.const 64) (local.get $left))
    (br_if $spin (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
   (br_if $busy (i64.lt_u (i64.sub (call $clock) (local.get $began)) (global.get $work)))))
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $payload (i32.const 0) (i32.const 8)))
  (global.set $work (i64.load (i32.const 0)))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 8)))))"""


def work_ms(milliseconds):
    return struct.pack("<Q", milliseconds * 1_000_000)


@case("H6", seconds=45, cores=3)
def ticks_that_overrun():
    _, client = Cluster().serve("ticker", apps.from_text(APP, "clock = true\ntimers = true"))
    client.must_be_served(work_ms(5))
    time.sleep(2)
    client.must_be_served(work_ms(5))
    client.must_be_served(work_ms(12))
    time.sleep(1)
    demand(client.is_served(40, work_ms(0)), "with ticks of 12 ms every 10 ms, an input was not served in 40 s")

"""Replaying a small session must not take its host past its limit on memory.

The app has 64 KiB and a timer. Its first 1,000 turns do nothing, and the next 4,000 each send 1 MiB, which is within every
limit. Their entries in the log are a few bytes each. The hosts have 256 MiB, and all three are then restarted.
"""

import time

from harness import Cluster, apps, case, demand, machine, wait_for

TURNS = 5000
APP = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (memory 1 1)
 (global $turns (mut i32) (i32.const 0))
 (func $again (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 2000000)))))
 (func (export "statite_start") (param i32) (call $again))
 (func (export "statite_timer") (param i64) (local $sent i32)
  (global.set $turns (i32.add (global.get $turns) (i32.const 1)))
  (if (i32.gt_u (global.get $turns) (i32.const 1000)) (then (loop $next
   (drop (call $send (i32.const 99) (i32.const 0) (i32.const OUTPUT_BYTES)))
   (br_if $next (i32.lt_u (local.tee $sent (i32.add (local.get $sent) (i32.const 1))) (i32.const 16))))))
  (if (i32.lt_u (global.get $turns) (i32.const {TURNS})) (then (call $again))))
 (func (export "statite_input") (param $client i32) (param i32)
  (i32.store (i32.const 0) (global.get $turns))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 4)))))"""


def check(output_bytes):
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    _, healthy = cluster.serve("healthy", apps.echo())
    app = apps.from_text(APP.replace("OUTPUT_BYTES", str(output_bytes)), "clock = true\ntimers = true")
    _, client = cluster.serve("talker", app)
    wait_for(lambda: int.from_bytes(client.must_be_answered(b"?"), "little") == TURNS, "the app's last turn", every=1)
    healthy.must_be_served()

    cluster.restart(*cluster.hosts)
    client.must_be_served(b"?")
    time.sleep(10)
    peaks = [machine.memory_mib(cluster.processes[host], "VmHWM") for host in cluster.hosts]
    demand(max(peaks) <= 400, f"replaying took hosts that are limited to 256 MiB to {peaks} MiB")


@case("H3", seconds=35, memory_gib=4)
def after_a_restart():
    check(65536)


@case("H3", seconds=25)
def control():
    check(16)

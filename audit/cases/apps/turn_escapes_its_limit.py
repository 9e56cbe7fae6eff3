"""A turn that is only a run of slow host calls, with no loop and no call of its own, must stop at its time limit.

`asset_read` is given a name of 48 MiB, which it checks to be UTF-8. The limit is 250 ms.
"""

import time

from harness import Cluster, apps, case, demand, need, wait

APP = f"""(module {apps.IMPORTS} {apps.ASSET_IMPORT} (memory 768)
 (func (export "statite_start") (param i32) (local $at i32)
  (loop $fill (i64.store (local.get $at) (i64.const 0xa9c3a9c3a9c3a9c3))
   (br_if $fill (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const 0x3000000)))))
 (func (export "statite_input") (param $client i32) (param $length i32)
  (if (local.get $length) (then {apps.SLOW_CALL * 200}))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 2)))))"""


@case("H4", cores=3)
def in_host_calls():
    cluster = Cluster(engines=["winch"])
    _, client = cluster.serve("slow", apps.from_text(APP, 'assets = "assets"', 'turn_time = "250ms"'))
    client.must_be_answered(b"")
    began = time.time()
    client.must_be_served(b"1")
    took = time.time() - began
    if wait(lambda: client.failed, 1):
        return "the turn failed at its limit"
    demand(took <= 1, f"a turn of {took:.1f} s passed a limit of 250 ms")
    need(False, "this machine is too fast for the case")

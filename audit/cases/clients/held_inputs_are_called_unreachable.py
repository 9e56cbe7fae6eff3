"""While an app holds its inputs, as a JavaScript app with a top-level `await` does, clients are told of congestion and not refused."""

from harness import Cluster, apps, case, demand, expected_to_fail

APP = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "hold_inputs" (func $hold (param i32))) (memory 1)
 (func (export "statite_start") (param i32) (call $hold (i32.const 1)) (drop (call $timer_set (i64.const 1) (i64.const SECONDS000000000))))
 (func (export "statite_timer") (param i64) (call $hold (i32.const 0))))"""


def load_for(seconds):
    cluster = Cluster()
    session, client = cluster.serve("s", apps.from_text(APP.replace("SECONDS", str(seconds)), "clock = true\ntimers = true"))
    client.must_be_served()
    demand(not client.refusals(), f"with no fault it was told {[each[-1] for each in client.record.of('congested', 'refused')]}")


@case("O117")
def for_five_seconds():
    load_for(5)

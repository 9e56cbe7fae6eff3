"""A JavaScript client that was told of congestion must be told of its end, also if it lost its terminal meanwhile."""

import time

from harness import Cluster, apps, case, demand, machine, wait_for

# It holds its inputs back for 4 s.
APP = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "hold_inputs" (func $hold (param i32))) (memory 1)
 (func (export "statite_joined") (param i32)
  (call $hold (i32.const 1)) (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 4000000000)))))
 (func (export "statite_timer") (param i64) (call $hold (i32.const 0))))"""


def is_told(loses_terminal):
    cluster = Cluster()
    session = cluster.create("s", apps.from_text(APP, "clock = true\ntimers = true"))
    log, url = cluster.directory / "headset.log", "ws://%s:%d/v1/session" % cluster.address("t0")
    node = ["node", "--no-warnings", "--experimental-websocket", machine.FILES / "congested.mjs"]
    machine.spawn([*node, url, cluster.token(session)], log)
    wait_for(lambda: "congested true" in log.read_text(), "congestion")
    if loses_terminal:
        cluster.kill("t0")
        time.sleep(5)
        cluster.start("t0")
    wait_for(lambda: log.read_text().count("all saved") >= 5, "service")
    told = [line for line in log.read_text().splitlines() if line.startswith("congested")]
    demand(told[-1] == "congested false", f"it has been served for seconds, and was told only {told}")


@case("O63")
def after_losing_its_terminal():
    is_told(True)


@case("O63")
def control():
    is_told(False)

"""One session's long turn must not stop its host from saving other sessions' bases, and so from trimming their logs.

An upgrade makes every member save a base, and the new version's first timer then takes a long turn, which its manifest
allows. Meanwhile a healthy session writes 4 MB of log a second, which hosts trim at 16 MiB.
"""

import os
import time

from harness import Cluster, apps, case, demand, sleep_until

SPIN_FOR_100_S = """(loop $busy
  (local.set $left (i32.const 100000000))
  (loop $spin (i32.store (i32.const 0) (local.get $left))
   (br_if $spin (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
  (br_if $busy (i64.lt_u (call $clock) (i64.const 100000000000))))"""


def slow_app(version, work):
    text = f"""(module {apps.TIMER_IMPORTS} {apps.ASSET_IMPORT} (memory 768) (global i32 (i32.const {version}))
     (func (export "statite_export"))
     (func (export "statite_import") (param i32) (drop (call $timer_set (i64.const 1) (i64.const 0))))
     (func (export "statite_timer") (param i64) (local $left i32) {work}))"""
    return apps.from_text(text, 'clock = true\ntimers = true\nassets = "assets"', 'turn_time = "300s"')


def check(work, is_closed):
    cluster, versions = Cluster(engines=["winch"]), [slow_app(version, work) for version in (1, 2)]
    _, client = cluster.serve("healthy", apps.echo())
    cluster.wait_until_whole(cluster.create("slow", versions[0]))
    cluster.operate("session", "upgrade", "slow", "--app", versions[1])
    time.sleep(2)
    if is_closed:
        cluster.attempt("session", "close", "slow", "--force")

    for _ in range(40):
        began = time.time()
        client.must_be_served(*(os.urandom(60000) for _ in range(70)))
        sleep_until(began + 1)
    sizes = [int(cluster.metric(host, "statite_log_bytes")) >> 20 for host in cluster.hosts]
    demand(max(sizes) <= 100, f"the hosts hold {sizes} MiB of a healthy session's log")


@case("H5", seconds=50, cores=3)
def while_it_runs():
    check(SPIN_FOR_100_S, is_closed=False)


@case("H5", seconds=50, cores=3)
def closed():
    """The turn is a run of slow host calls, and its session is closed by force before the healthy one begins."""
    check(apps.SLOW_CALL * 50000, is_closed=True)

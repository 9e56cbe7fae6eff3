"""The clock loses only about the delay between the two hosts at a planned handover, even to a host that has just been seeded."""

import time

from harness import Cluster, apps, case, demand

APP = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (memory 1)
 (func (export "statite_input") (param i32 i32)
  (i64.store (i32.const 0) (call $clock)) (drop (call $send (i32.const 0) (i32.const 0) (i32.const 8)))))"""


def move_to_new_hosts():
    cluster = Cluster(9)
    session, client = cluster.serve("s", apps.from_text(APP, "clock = true\ntimers = true"))
    reading = lambda: -int.from_bytes(client.must_be_answered(b"x"), "little") / 1e9 + time.time()
    # A slow answer can only add to the difference.
    behind = lambda: min(reading() for _ in range(5))
    # The loss is the age of the last reading, so the moves come at different times after one.
    for pause in (0.5, 0.7, 0.3, 0.1, 0.9):
        cluster.wait_until_whole(session)
        members = cluster.members(session)
        to = max(set(cluster.hosts) - set(members))
        before = behind()
        time.sleep(pause)
        cluster.operate("session", "move", session, "--to", to)
        loss = behind() - before
        demand(loss < 0.1, f"a planned handover took {loss:.3f} s off the clock")


@case("O119", seconds=20)
def to_a_new_host():
    move_to_new_hosts()

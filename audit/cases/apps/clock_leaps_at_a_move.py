"""While a session runs, its clock keeps pace with real time, and a timer does not fire early, whatever came before.

The session stands still for 8 s, and carries on at a host whose copy was built meanwhile. It sets a timer for 6 s,
and then moves to a host that has had its copy all along.
"""

import statistics
import struct
import time

from harness import Cluster, apps, case, demand, say, wait_for

STILL_S, TIMER_S = 8, 6
APP = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (memory 1)
 (func $tell (param $kind i32)
  (i32.store8 (i32.const 0) (local.get $kind)) (i64.store (i32.const 1) (call $clock))
  (drop (call $send (i32.const 0) (i32.const 0) (i32.const 9))))
 (func (export "statite_input") (param i32 i32)
  (drop (call $payload (i32.const 0) (i32.const 1)))
  (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const 88)) (then unreachable))
  (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const 84))
   (then (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const {TIMER_S}000000000))))))
  (call $tell (i32.const 73)))
 (func (export "statite_timer") (param i64) (call $tell (i32.const 70))))"""


def app():
    return apps.from_text(APP, "clock = true\ntimers = true", "suspend_after_failures = 1")


def set_timer(client):
    client.must_be_served(b"T")
    wait_for(lambda: client.last_output and client.last_output[:1] == b"I", "the receipt")
    return time.time()


def judge(client, set_at):
    wait_for(lambda: client.last_output[:1] == b"F", "the timer")
    took = time.time() - set_at
    say("the session's clock at the last outputs:", [round(struct.unpack("<Q", each[1:])[0] / 1e9, 2) for each in client.outputs()[-2:]])
    say(f"a timer for {TIMER_S} s fired after {took:.2f} s")
    demand(took > TIMER_S - 1, f"a timer for {TIMER_S} s fired after {took:.2f} s")


def move(cluster, client, host):
    cluster.operate("session", "move", "s", "--to", host)
    wait_for(lambda: client.source == host, "the move")


@case("O32", seconds=20)
def after_a_suspension():
    cluster = Cluster(4)
    session, client = cluster.serve("s", app())
    client.send(b"X")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    time.sleep(STILL_S)
    crew = set(cluster.members(session))
    (newcomer,) = set(cluster.hosts) - crew
    move(cluster, client, newcomer)
    cluster.operate("session", "resume", session)
    time.sleep(2)
    set_at = set_timer(client)
    move(cluster, client, min(crew & set(cluster.members(session))))
    judge(client, set_at)


@case("O32", seconds=10)
def through_failed_inputs():
    """A source that undoes a failed turn runs the turns before it again, and with them their old readings."""
    _, client = Cluster(4).serve("s", apps.from_text(APP, "clock = true\ntimers = true", "suspend_after_failures = 16"))

    def read_clock():
        before = client.output_count
        client.must_be_served(b"I")
        wait_for(lambda: client.output_count > before, "the reading")
        return struct.unpack("<Q", client.last_output[1:])[0] / 1e9

    # The first failure moves the session. Later ones are undone in place.
    client.must_be_served(b"X")
    steps = []
    for _ in range(8):
        reading = read_clock()
        time.sleep(0.6)
        client.must_be_served(b"X")
        steps.append(round(read_clock() - reading, 2))
    demand(statistics.median(steps) > 0.5, f"in 0.6 s and a failed input, the session's clock advanced by {steps} s")

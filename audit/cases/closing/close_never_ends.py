"""A close must end, and its clients be told, although the app has not finished with one of their inputs."""

import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.clients import Client
from harness.headset import Radio

# By its length, an input fails in a later turn (1), is never finished, like a long poll (2), or is broadcast.
APP = f"""(module {apps.TIMER_IMPORTS}
 (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
 (memory 1) (data (i32.const 16) "no")
 (func (export "statite_input") (param $client i32) (param $len i32)
  (if (i32.gt_u (local.get $len) (i32.const 2)) (then (drop (call $broadcast (i32.const 16) (i32.const 2))) (return)))
  (drop (call $continues (local.get $client) (i64.extend_i32_u (local.get $len))))
  (if (i32.eq (local.get $len) (i32.const 1)) (then (drop (call $timer_set (i64.const 1) (i64.const 0))))))
 (func (export "statite_timer") (param i64) (call $ended (i32.const 0) (i64.const 1) (i32.const 16) (i32.const 2))))"""
FAILS_LATER, WAITS, PLAIN = b"1", b"22", b"333"


def handovers(cluster):
    return sum(cluster.log(host).count("why: Unheard") for host in cluster.hosts)


def close(cluster, client, *flags):
    closing = cluster.attempt("session", "close", "job", "--wait", "15s", *flags)
    wait(lambda: client.ending, 10)
    say(client, f"{handovers(cluster)} handovers.", closing.text[:160])
    demand(client.ending, f"its client is never told, and it is {cluster.state('job')}: {client}")


def idle(*inputs, flags=()):
    cluster = Cluster()
    _, client = cluster.serve("job", apps.from_text(APP, "clock = true\ntimers = true"))
    client.must_be_served(*inputs)
    time.sleep(1)
    close(cluster, client, *flags)


def streaming_behind_a_delay(*inputs):
    """Its last output takes 1.5 s to be confirmed, and it goes on sending meanwhile."""
    cluster = Cluster()
    radio, session = Radio(cluster), cluster.create("job", apps.from_text(APP, "clock = true\ntimers = true"))
    client = Client(0, cluster.token(session), radio.address)
    cluster.wait_until_whole(session)
    client.must_be_served(PLAIN)
    radio.delay_down_s = 1.5
    client.send(*inputs)
    time.sleep(0.1)
    closing = cluster.operate_in_background("session", "close", "job", "--wait", "1s")
    wait_for(lambda: cluster.state("job") == "closing", "the turns to stop")
    client.stream(100, PLAIN)
    closing.wait()
    radio.delay_down_s = 0
    close(cluster, client)


@case("O102", cores=1)
def one_input_waits_and_another_has_failed():
    idle(WAITS, FAILS_LATER)


@case("O102", cores=1)
def even_by_force():
    idle(WAITS, FAILS_LATER, flags=["--force"])


@case("O102", cores=1)
def a_sender_that_collects_after_a_late_failure():
    streaming_behind_a_delay(PLAIN, FAILS_LATER)


@case("O102", cores=1)
def control():
    idle(WAITS)
    idle(FAILS_LATER)
    streaming_behind_a_delay(PLAIN)

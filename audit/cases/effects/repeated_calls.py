"""A call that is repeated while its first request runs, or that the service puts off."""

import struct
import threading
import time

from harness import Cluster, apps, case, demand, need, wait
from ordinary_services import declare_no_gateway, reply, serve, statuses


def orders(takes_s, meanwhile, real=201, fault=None, within=30, is_direct=False):
    """The first order takes that long and ends with `real`. Until then a repeat of it is told `meanwhile`."""
    cluster, answers, done, lock = Cluster(), {}, [], threading.Lock()

    def post(headers, body):
        key = headers["idempotency-key"]
        with lock:
            if key in answers:
                return answers[key] or meanwhile
            answers[key] = None
        time.sleep(takes_s if body == b"open" else 0)
        done.append(body)
        answers[key] = reply(real if body == b"open" else 201)
        return answers[key]

    if is_direct:
        declare_no_gateway(cluster)
    session, client = serve(cluster, post)
    client.send(b"open", b"close")
    need(wait(lambda: answers, 10), "the service was never called")
    if fault == "move":
        cluster.operate("session", "move", session, "--to", (client.source + 1) % 3)
    elif fault == "kill":
        cluster.kill(cluster.hosts[client.source])
    wait(lambda: client.output_count >= 2 and len(done) >= 2, within)
    got = statuses(client)
    demand(got == [real, 201] and done == [b"open", b"close"], f"the app got {got}, and the service did {done}")


@case("O149")
def a_move_waits_for_the_call_whatever_a_repeat_would_be_told():
    orders(4, reply(500), fault="move")


@case("O149", seconds=45)
def a_move_during_a_call_that_outlasts_any_doubt():
    orders(38, reply(409), fault="move", within=60)


@case("O149")
def a_true_conflict_during_a_move():
    orders(2, reply(409), real=409, fault="move", within=15, is_direct=True)


@case("O149")
def a_killed_source():
    orders(4, reply(409), fault="kill")


@case("O149")
def a_true_conflict_after_a_killed_source():
    orders(4, reply(409, b"", "Retry-After: 1"), real=409, fault="kill")


@case("O149")
def a_repeat_of_a_slow_call():
    orders(7, reply(409))


@case("O175", seconds=45)
def a_killed_source_and_a_long_call():
    orders(38, reply(409), fault="kill", within=60)


@case("O175")
def a_slow_true_conflict_is_not_doubted():
    orders(7, reply(409), real=409, within=15, is_direct=True)


@case("O175", seconds=25)
def nor_is_one_that_outlasts_a_move():
    orders(9, reply(409), real=409, fault="move", within=22, is_direct=True)


@case("O152", seconds=20)
def a_stuck_call_is_reported_and_a_move_keeps_its_wait():
    cluster, calls = Cluster(), []
    session, client = serve(cluster, lambda *_: calls.append(0) or reply(503, b"", "Retry-After: 600"))
    client.send(b"order")
    need(wait(lambda: calls, 10), "the service was never called")
    cluster.operate("session", "move", session, "--to", (client.source + 1) % 3)
    time.sleep(10)
    demand(len(calls) == 1, f"a service that asked for 600 s had {len(calls)} calls")
    status, shown = cluster.attempt("status"), cluster.attempt("session", "show", session)
    demand(status.status == 1 and "stuck" in str(status) and "503" in str(shown), f"{status}\n{shown}")


# Tells client 0 each answer's status and length, whether it is cut, and what `send` returns for client 1.
INSPECTOR = f"""(module {apps.IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (import "statite_v1" "answer_is_cut" (func $is_cut (result i32)))
 (memory 1) (data (i32.const 16) "/x")
 (func (export "statite_input") (param i32 i32)
  (br_if 0 (local.get 0))
  (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 64) (call $payload (i32.const 64) (i32.const 64)))))
 (func (export "statite_answer") (param i64 i32 i32)
  (i32.store (i32.const 32) (local.get 1)) (i32.store (i32.const 36) (local.get 2)) (i32.store (i32.const 40) (call $is_cut))
  (i32.store (i32.const 44) (call $send (i32.const 1) (i32.const 0) (i32.const 0)))
  (drop (call $send (i32.const 0) (i32.const 32) (i32.const 16)))))"""


@case("O153", seconds=20)
def the_app_is_told_of_a_cut_body_and_of_an_expired_client():
    cluster = Cluster()
    serve(cluster, lambda _, body: reply(int(body[:3]), bytes(int(body[4:]))))
    manifest = f'service = "http://{cluster.ground_ip}:7200"'
    session, client = cluster.serve("inspector", apps.from_text(INSPECTOR, manifest, 'client_expiry = "1s"'))
    watcher = cluster.client(session, 1)
    watcher.must_be_served()

    def ask(answer):
        return struct.unpack("<4I", client.must_be_answered(answer))

    got = [ask(answer) for answer in (b"200 65536", b"201 65537", b"404 900000")]
    demand(got == [(200, 65536, 0, 0), (201, 65536, 1, 0), (404, 65536, 1, 0)], f"the app saw {got}")
    watcher.leave()
    demand(wait(lambda: ask(b"200 0")[3] == 1, 15), "`send` to an expired client reports success")

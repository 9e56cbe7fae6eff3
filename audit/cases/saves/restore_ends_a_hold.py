"""An app that holds its inputs until an answer comes must not be given one before that answer, also after a restore."""

import time

from harness import Cluster, Service, apps, case, demand, need, wait_for

# It replies "HELD" to an input that comes while it holds them, and otherwise "free".
HOLD = f"""(module {apps.IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (import "statite_v1" "hold_inputs" (func $hold (param i32)))
 (memory 1) (data (i32.const 16) "/x") (data (i32.const 64) "free")
 (func (export "statite_input") (param $c i32) (param i32)
  (drop (call $send (local.get $c) (i32.const 64) (i32.const 4)))
  (drop (call $payload (i32.const 100) (i32.const 1)))
  (if (i32.eq (i32.load8_u (i32.const 100)) (i32.const 69)) (then
   (i32.store (i32.const 64) (i32.const 0x444c4548)) (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 128) (i32.const 16))) (call $hold (i32.const 1)))))
 (func (export "statite_answer") (param i64 i32 i32) (i32.store (i32.const 64) (i32.const 0x65657266)) (call $hold (i32.const 0))))"""


@case("O40")
def answered_during_the_close():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    _, client = cluster.serve("job", apps.from_text(HOLD, f'service = "{service.url}"'))
    cluster.operate("session", "save", "job", "--out", cluster.directory / "earlier")
    service.available = False
    client.must_be_answered(b"E")
    need(cluster.attempt("session", "close", "job").status == 1, "the session was not kept as unsaved")
    service.available = True
    wait_for(lambda: cluster.show("job")["unanswered_effects"] == 0, "the answer", every=0.2)
    cluster.operate("session", "close", "job", "--save", saved)
    must_still_hold(cluster, service, saved)


@case("O40")
def unanswered_in_the_save():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    _, client = cluster.serve("job", apps.from_text(HOLD, f'service = "{service.url}"'))
    service.available = False
    client.must_be_answered(b"E")
    cluster.operate("session", "save", "job", "--out", saved)
    cluster.operate("session", "close", "job", "--force")
    must_still_hold(cluster, service, saved)


def must_still_hold(cluster, service, saved):
    service.available = False
    cluster.operate("session", "restore", "job", "--from", saved)
    client = cluster.client("job")
    client.send(b"x")
    time.sleep(3)
    service.available = True
    wait_for(lambda: client.output_count, "the reply")
    demand(client.outputs() == [b"free"], "the app was given an input while it held its inputs")

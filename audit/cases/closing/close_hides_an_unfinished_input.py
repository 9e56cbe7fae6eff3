"""A client is not told `closed` while the app is still handling one of its inputs, which may fail after a restore."""

from harness import Cluster, Service, apps, case, demand, need, wait_for

# Each input waits for an effect's answer, and then fails.
FAILS_LATER = """(module
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
 (memory 1) (data (i32.const 16) "/x")
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $continues (local.get $client) (call $effect (i32.const 16) (i32.const 2) (i32.const 128) (i32.const 16)))))
 (func (export "statite_answer") (param $effect i64) (param i32 i32)
  (call $ended (i32.const 0) (local.get $effect) (i32.const 16) (i32.const 2))))"""


@case("O46")
def that_fails_after_the_restore():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    _, client = cluster.serve("job", apps.from_text(FAILS_LATER, f'service = "{service.url}"'))
    service.available = False
    client.must_be_served()
    closing = cluster.operate_in_background("session", "close", "job", "--save", saved, "--wait", "60s")
    wait_for(lambda: cluster.state("job") == "closing", "the turns to stop", every=0.2)
    service.available = True
    need(closing.wait() == 0, cluster.log("operator"))
    wait_for(lambda: client.ending, "the client to be told")
    cluster.operate("session", "restore", "job", "--from", saved)
    wait_for(lambda: cluster.show("job").get("unanswered_effects") == 0, "the answer", every=0.2)
    demand(client.ending == "discarded", f"its input has failed, and it was told only `{client.ending}`")

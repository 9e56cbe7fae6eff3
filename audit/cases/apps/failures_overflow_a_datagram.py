"""Every message to a client lists all the late failures that it may not know of. However many there are, it must fit."""

from harness import Cluster, apps, case, demand, say, wait

# An input of one byte is left unfinished, as a JavaScript handler that awaits something is. An empty one is handled at
# once, and a longer one is echoed.
APP = f"""(module {apps.IMPORTS}
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (memory 1) (global $ticket (mut i64) (i64.const 0)) (data (i32.const 100) "VERSION")
 (func (export "statite_export")) (func (export "statite_import") (param i32))
 (func (export "statite_input") (param $client i32) (param $len i32)
  (if (i32.eq (local.get $len) (i32.const 1)) (then
   (global.set $ticket (i64.add (global.get $ticket) (i64.const 1)))
   (drop (call $continues (local.get $client) (global.get $ticket)))))
  (if (i32.gt_u (local.get $len) (i32.const 1)) (then
   (drop (call $send (local.get $client) (i32.const 0) (call $payload (i32.const 0) (i32.const 64))))))))"""


def is_served_after_an_upgrade(earlier_inputs, unfinished):
    cluster = Cluster()
    session, client = cluster.serve("s", apps.from_text(APP))
    record, client.record.add = client.record.add, lambda *_: None
    for _ in range(earlier_inputs // 50_000):
        client.must_be_served(*[b""] * 50_000)
    client.record.add = record
    client.must_be_served(*[b"w", b""] * unfinished)
    say(client)
    another = apps.from_text(APP.replace("VERSION", "another"))
    cluster.operate("session", "upgrade", session, "--app", another, "--fail-unfinished")
    is_served = client.is_served(10, b"hello")
    if not is_served:
        say("after the upgrade:", client, "and the session is", cluster.state(session))
        cluster.restart("t0", client.source)
        is_served = client.is_served(20, b"hello")
        say("another client is served:", cluster.client(session, 1).is_served(10, b"hello"))
    demand(is_served, f"it is never served again: {client}, and it was told of {len(client.failed)} failures")
    demand(wait(lambda: len(client.failed) == unfinished, 5), f"it was told of {len(client.failed)} failures")


@case("H23", seconds=90)
def after_nine_minutes_of_inputs():
    """At 4,000 inputs a second. From 2,097,152 on, a number takes four bytes."""
    is_served_after_an_upgrade(2_100_000, 16_384)


@case("H23", seconds=60)
def control():
    is_served_after_an_upgrade(2_100_000, 8_000)

"""A client is not told `closed` without having been told that one of its acknowledged inputs has failed."""

import time

from harness import Cluster, Service, apps, case, demand, wait_for
from harness.clients import Client
from harness.headset import Radio

# An input makes an effect, and fails at its answer.
FAILS_LATER = """(module
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
 (memory 1) (data (i32.const 16) "/x")
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $continues (local.get $client) (call $effect (i32.const 16) (i32.const 2) (i32.const 128) (i32.const 16)))))
 (func (export "statite_answer") (param $effect i64) (param i32 i32)
  (call $ended (i32.const 0) (local.get $effect) (i32.const 16) (i32.const 2))))"""


def fade_around_a_close(closes):
    cluster = Cluster()
    service, radio = Service(cluster), Radio(cluster)
    session = cluster.create("job", apps.from_text(FAILS_LATER, f'service = "{service.url}"'))
    client = Client(0, cluster.token(session), radio.address)
    cluster.wait_until_whole(session)
    service.available = False
    client.must_be_served()
    radio.fade()
    service.available = True
    wait_for(lambda: cluster.show("job").get("unanswered_effects") == 0, "the answer", every=0.05)
    if closes:
        cluster.operate_in_background("session", "close", "job")
    time.sleep(0.2)
    radio.is_faded = False
    wait_for(lambda: client.ending or client.failed, "the client to be told")
    is_told = client.failed or client.ending == "discarded"
    demand(is_told, f"its acknowledged input has failed, and it was told only `{client.ending}`")
    demand(not client.undone, "it was told that an input which had made an effect was undone")


@case("O94")
def fade():
    fade_around_a_close(True)


@case("O94")
def control():
    fade_around_a_close(False)

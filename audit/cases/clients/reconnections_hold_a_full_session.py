"""A client that confirms nothing must not hold up the others by connecting again and again."""

import math
import time

from harness import Cluster, apps, case, demand, wait, wait_for

# An input of under ten bytes sends 60 kB to the client whose number is its length.
APP = """(module (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32))) (memory 1)
 (func (export "statite_input") (param i32) (param $length i32)
  (if (i32.lt_u (local.get $length) (i32.const 10))
   (then (drop (call $send (local.get $length) (i32.const 0) (i32.const 60000)))))))"""


def beside_one_that_confirms_nothing(connects_again):
    cluster = Cluster()
    session, client = cluster.serve("job", apps.from_text(APP))
    deaf, *absent = others = [cluster.client(session, number) for number in range(1, 6)]
    wait_for(lambda: all(each.served for each in others), "the others to join")
    deaf.confirm_at = math.inf
    for each in absent:
        each.leave()
    time.sleep(2.5)
    for each in absent:
        client.must_be_served(*[b"x" * each.number] * 450)
    client.send(*[b"x"] * 300, *[b"sends nothing"] * 3000)
    for _ in range(10 if connects_again else 0):
        time.sleep(2)
        deaf.reconnect()
    is_served = wait(lambda: client.acknowledged == client.offered, 1 if connects_again else 60)
    demand(is_served, f"it is still held up: {client}")


@case("O148", seconds=25)
def every_two_seconds():
    beside_one_that_confirms_nothing(True)


@case("O148", seconds=15)
def control():
    beside_one_that_confirms_nothing(False)

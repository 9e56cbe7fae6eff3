"""A client is dropped as `fell_behind` only at 32 MiB. Here fifteen are each sent 12 MiB, and confirm all that they get."""

import time

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset, Listener, Radio

APP = """(module %s (memory 2)
 (func (export "statite_input") (param $from i32) (param i32) (local $to i32)
  (if (local.get $from) (then (drop (call $send (local.get $from) (i32.const 0) (i32.const 1))) return))
  (local.set $to (i32.const %d))
  (loop $next
   (drop (call $send (local.get $to) (i32.const 0) (i32.const 60000)))
   (br_if $next (local.tee $to (i32.sub (local.get $to) (i32.const 1)))))))"""
HEADSETS, OUTPUTS = 15, 210


def send_to_fifteen(begins_slowly):
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.from_text(APP % (apps.IMPORTS, HEADSETS)))
    radio = Radio(cluster)
    radio.bytes_a_second_down = 1_250_000
    headsets = [Headset(radio, cluster.token(session, number + 1)) for number in range(HEADSETS)]
    for each in headsets:
        each.send("hello")
    wait_for(lambda: all(each.outputs for each in headsets), "the headsets")
    if begins_slowly:
        radio.bytes_a_second_down = 100_000
        sender.send(*[b"x"] * OUTPUTS)
        wait_for(lambda: sender.congested or sender.acknowledged == OUTPUTS, "the session to fill")
        radio.bytes_a_second_down = 1_250_000
    else:
        sender.must_be_served(*[b"x"] * OUTPUTS)
    wait(lambda: all(each.ending or each.outputs == OUTPUTS + 1 for each in headsets), 60)
    ended = [str(each) for each in headsets if each.ending]
    demand(not ended, f"{len(ended)} of {HEADSETS} headsets were ended: {ended[:1]}")
    demand(all(each.outputs == OUTPUTS + 1 for each in headsets), f"outputs are missing: {[each.outputs for each in headsets]}")


@case("O31", seconds=30, cores=4, memory_gib=4)
def fifteen():
    send_to_fifteen(begins_slowly=False)


@case("O31", seconds=30, cores=4, memory_gib=4)
def fifteen_whose_links_begin_slowly():
    """On a busy machine, links of 10 Mbit/s keep up with the app, and the session never fills."""
    send_to_fifteen(begins_slowly=True)


@case("O31", seconds=15, cores=2, memory_gib=4)
def one_that_is_owed_nothing():
    """It is away while five others, which confirm nothing, fill the session."""
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.from_text(APP % (apps.IMPORTS, 5)))
    radio = Radio(cluster)
    listeners = [Listener(radio, cluster.token(session, number + 1)) for number in range(5)]
    wait_for(lambda: all(each.is_served for each in listeners), "the listeners")
    absent = cluster.client(session, 9)
    absent.must_be_answered(b"hello")
    absent.leave()
    time.sleep(3)
    sender.must_be_served(*[b"x"] * 460)
    absent.come_back()
    demand(absent.is_served(30), f"a client that had been sent one byte returned: {absent}")

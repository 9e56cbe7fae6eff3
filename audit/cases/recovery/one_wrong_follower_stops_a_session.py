"""A spare replaces a lost follower, and the session moves. Later one bit flips in a follower, which saves a base before any turn
reads that bit.

The source and the other follower are right, and agree. One fault must not stop the session.
"""

import os

from dead_hosts_objection_stands import flip_a_bit, trim_all_so_far, with_failing_memory
from forwarder import FIRST_HOST
from harness import apps, case, demand, need, say, wait, wait_for

# It ignores long inputs, and counts the others just after the mark of files/flipped_memory.c.
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param $len i32)
  (br_if 0 (i32.gt_u (local.get $len) (i32.const 1000)))
  (i64.store (i32.const 8) (i64.add (i64.load (i32.const 8)) (i64.const 1)))
  (drop (call $send (local.get $client) (i32.const 8) (i32.const 8)))))"""
SPARE = 3


def repair_and_move(before_the_repair=lambda *_: None, first_input=b"after the move"):
    """Also returns the two followers: the first source, and the spare's donor."""
    cluster = with_failing_memory(4)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("turbine", apps.from_text(APP))
    first = client.source
    donor, lost = (host for host in (0, 1, 2) if host != first)
    trim_all_so_far(cluster, session, client)
    before_the_repair(cluster, session, client, donor)
    cluster.start(SPARE)
    cluster.kill(lost)
    wait_for(lambda: cluster.with_a_base(session) == sorted([first, donor, SPARE]), "the crew to be repaired")
    need(f"donor: HostId({donor})" in cluster.log(SPARE), "the follower did not seed the spare")
    cluster.operate("session", "move", session, "--to", SPARE)
    client.must_be_served(first_input)
    return cluster, session, client, first, donor


def save_a_base(cluster, session, client, *hosts):
    bases = lambda: [it["base"]["index"] for host, it in sorted(cluster.members(session).items()) if host in hosts]
    before = bases()
    is_saved = lambda: all(new > old for new, old in zip(bases(), before, strict=True))
    wait_for(lambda: client.must_be_served(*(os.urandom(1 << 16) for _ in range(64))) or is_saved(), "a new base")


def flip_before_a_base(is_in_the_donor):
    cluster, session, client, first, donor = repair_and_move()
    faulty = donor if is_in_the_donor else first
    flip_a_bit(cluster, faulty)
    save_a_base(cluster, session, client, faulty)
    client.send(b"this reads the bit")
    wait_for(lambda: "Diverged" in cluster.log(faulty), "the divergence")
    client.stream(10, b"later")
    return cluster, session, client, faulty


def flip_before_the_source_seeds(is_in_the_source):
    """Also returns the one voter that differs. The others share a past that it lacks, so nothing shows who is right."""
    cluster = with_failing_memory(4, has_network=True)
    cluster.start(0, 1, 2, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    trim_all_so_far(cluster, session, client)
    source = client.source
    objector, lost = (host for host in (0, 1, 2) if host != source)
    faulty = source if is_in_the_source else objector
    flip_a_bit(cluster, faulty)
    save_a_base(cluster, session, client, faulty)
    cluster.network.impose([(FIRST_HOST + objector, FIRST_HOST + SPARE)], only_bulk=True, loss=1)
    cluster.start(SPARE)
    cluster.kill(lost)
    wait_for(lambda: "Diverged" in cluster.log(objector), "the divergence")
    client.stream(10, b"later")
    wait_for(client.refusals, "the session to stop")
    cluster.network.impose([(FIRST_HOST + objector, FIRST_HOST + SPARE)])
    return cluster, session, client, objector


def demand_service(cluster, session, client, faulty):
    wait(client.refusals, 5)
    is_served = client.is_served(10)
    say(f"host {faulty} is wrong:", cluster.attempt("session", "show", session).text, cluster.attempt("status").text)
    demand(is_served and not client.refusals(), f"one follower's flipped bit has stopped the session: {client}")


@case("T1635", seconds=25, cores=1)
def in_the_follower_that_seeded_nobody():
    demand_service(*flip_before_a_base(is_in_the_donor=False))


@case("T1635", seconds=25, cores=1)
def the_operator_is_told_why_and_what_to_do():
    cluster, session, client, faulty = flip_before_the_source_seeds(is_in_the_source=False)
    shown, status = cluster.attempt("session", "show", session).text, cluster.attempt("status").text
    for text in (shown, status):
        demand(f"the replay on h{faulty} differs" in text, f"the reason is not given: {text}")
    demand("empty the disks" in shown, f"no remedy is given: {shown}")
    cluster.kill(faulty)
    cluster.empty(faulty)
    cluster.start(faulty)
    demand(client.is_served(20), f"the remedy did not work: {client}")


@case("T1635", cores=1)
def control():
    """The same fault in the other follower."""
    demand_service(*flip_before_a_base(is_in_the_donor=True))

"""One bit flips in a source, where no turn ever reads it. A follower's host is then drained, so the crew changes.

Every turn in the log is right, and both followers have the right state. One fault must not stop the session.
"""

from dead_hosts_objection_stands import flip_a_bit, with_failing_memory
from harness import apps, case, demand, say, wait, wait_for

# It writes the mark of files/flipped_memory.c, and echoes its inputs from another page.
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $send (local.get $client) (i32.const 65536) (call $payload (i32.const 65536) (i32.const 64))))))"""
SPARE = 3


def replace_a_follower(flips):
    cluster = with_failing_memory(4)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("turbine", apps.from_text(APP))
    client.must_be_answered(b"before")
    cluster.start(SPARE)
    source = client.source
    staying, leaving = (host for host in (0, 1, 2) if host != source)
    if flips:
        flip_a_bit(cluster, source)
    cluster.operate_in_background("host", "drain", leaving)
    has_diverged = lambda: "Diverged" in cluster.log(staying)
    is_replaced = lambda: cluster.with_a_base(session) == sorted([source, staying, SPARE])
    wait_for(lambda: has_diverged() or is_replaced(), "the crew to change", every=0.2)
    # A check of this state takes two entries.
    wait(has_diverged, 3)
    is_served = client.is_served(10, b"after")
    say(cluster.attempt("session", "show", session).text)
    demand(is_served, f"a bit that no turn reads has stopped the session: {client}")


@case("T3301", seconds=25, cores=1)
def in_the_source():
    replace_a_follower(flips=True)


@case("T3301", cores=1)
def control():
    replace_a_follower(flips=False)

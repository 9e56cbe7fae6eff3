"""One bit flips in the source's memory, in a word that the app never reads. Both followers notice, and the session stops.

Three sound disks have every acknowledged input, and replay gives every output that the client has had. So there must be a way
to carry on with that state.
"""

import re

from dead_hosts_objection_stands import flip_a_bit, with_failing_memory
from harness import apps, case, demand, say, wait_for

# The word after the mark is the one that files/flipped_memory.c changes. The count of inputs is in the next.
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param i32)
  (i64.store (i32.const 16) (i64.add (i64.load (i32.const 16)) (i64.const 1)))
  (drop (call $send (local.get $client) (i32.const 16) (i32.const 8)))))"""
TURNS_TO_THE_FIRST_DIGEST = 256


def serve(flips, app=APP):
    cluster = with_failing_memory(3)
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(app))
    client.must_be_served(*[b"one more"] * 200)
    if flips:
        flip_a_bit(cluster, client.source)
    client.send(*[b"one more"] * (TURNS_TO_THE_FIRST_DIGEST - 200))
    wait_for(lambda: sum("Diverged" in cluster.log(host) for host in cluster.hosts) == 2 * flips, "both followers to object")
    return cluster, session, client


def save_and_restore(cluster, session, client):
    """What went wrong, if anything did."""
    save = cluster.directory / "save"
    saved = cluster.attempt("session", "save", session, "--out", save)
    if saved.status > 1:
        return f"it cannot be saved: {saved.text}"
    cluster.operate("session", "close", session, "--force")
    restored = cluster.attempt("session", "restore", "again", "--from", save)
    if restored.status and "diverged" in restored.text:
        restored = cluster.attempt("session", "restore", "again", "--from", save, "--accept-divergence")
    if restored.status:
        return f"it cannot be restored: {restored.text}"
    taken = int(re.search(r"It has taken (\d+) inputs", restored.text)[1])
    return taken < client.acknowledged and f"it was restored with only {taken}"


def restart_the_source(flips):
    cluster, session, client = serve(flips)
    cluster.restart(client.source)
    if not client.is_served(20):
        say(cluster.attempt("status").text, cluster.attempt("session", "resume", session, "--accept-loss").text)
        failure = not client.is_served(5) and save_and_restore(cluster, session, client)
        demand(not failure, f"the session has stopped with {client.acknowledged} acknowledged inputs, and {failure}")


def restore(flips):
    cluster, session, client = serve(flips)
    failure = save_and_restore(cluster, session, client)
    demand(not failure, f"the session had {client.acknowledged} acknowledged inputs, and {failure}")


@case("R1595", seconds=40)
def after_the_source_restarts():
    restart_the_source(flips=True)


@case("R1595", seconds=40)
def from_a_save():
    restore(flips=True)


@case("R1595", seconds=40)
def with_a_turn_that_only_the_damaged_state_can_run():
    is_late = "(i64.gt_u (i64.load (i32.const 16)) (i64.const 200))"
    trap = f"(if (i32.and {is_late} (i64.eqz (i64.load (i32.const 8)))) (then unreachable))"
    cluster, session, _ = serve(flips=True, app=APP.replace("(drop (call $send", f"{trap} (drop (call $send"))
    cluster.attempt("session", "save", session, "--out", cluster.directory / "save")
    cluster.operate("session", "close", session, "--force")
    restored = cluster.attempt("session", "restore", "again", "--from", cluster.directory / "save", "--accept-divergence")
    is_told = "left out" in restored.text and "taken 200 inputs" in restored.text
    demand(not restored.status and is_told, f"the state before that turn was not restored: {restored.text}")


@case("R1595")
def control():
    restart_the_source(flips=False)


@case("R1595")
def control_of_the_save():
    restore(flips=False)

"""One bit flips in the source's memory, in a word that the app never reads. Both followers notice, and the session stops.

Three sound disks have every acknowledged input, and replay gives every output that the client has had. So there must be a way
to carry on with that state.
"""

from harness import Cluster, apps, case, demand, expected_to_fail, machine, say, wait_for

# The word after the mark is the one that files/flipped_memory.c changes. The count of inputs is in the next.
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param i32)
  (i64.store (i32.const 16) (i64.add (i64.load (i32.const 16)) (i64.const 1)))
  (drop (call $send (local.get $client) (i32.const 16) (i32.const 8)))))"""
TURNS_TO_THE_FIRST_DIGEST = 256


def serve(flips):
    cluster = Cluster(3, start=False)
    cluster.environment |= {"LD_PRELOAD": machine.library("flipped_memory"), "FLIP_FILE": str(cluster.directory / "flip")}
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    client.must_be_served(*[b"one more"] * 200)
    if flips:
        flip = cluster.directory / f"flip.{cluster.processes[client.source].pid}"
        flip.touch()
        wait_for(lambda: not flip.exists(), "the bit to flip")
    client.send(*[b"one more"] * (TURNS_TO_THE_FIRST_DIGEST - 200))
    wait_for(lambda: sum("Diverged" in cluster.log(host) for host in cluster.hosts) == 2 * flips, "both followers to object")
    return cluster, session, client


def save_and_restore(cluster, session):
    """What went wrong, if anything did."""
    save = cluster.directory / "save"
    saved = cluster.attempt("session", "save", session, "--out", save)
    if saved.status > 1:
        return f"it cannot be saved: {saved.text}"
    cluster.operate("session", "close", session, "--force")
    restored = cluster.attempt("session", "restore", "again", "--from", save)
    return restored.status and f"it cannot be restored: {restored.text}"


def restart_the_source(flips):
    cluster, session, client = serve(flips)
    cluster.restart(client.source)
    if not client.is_served(20):
        say(cluster.attempt("status").text, cluster.attempt("session", "resume", session, "--accept-loss").text)
        failure = not client.is_served(5) and save_and_restore(cluster, session)
        demand(not failure, f"the session has stopped with {client.acknowledged} acknowledged inputs, and {failure}")


def restore(flips):
    cluster, session, client = serve(flips)
    failure = save_and_restore(cluster, session)
    demand(not failure, f"the session had {client.acknowledged} acknowledged inputs, and {failure}")


@case("R1595", seconds=40)
@expected_to_fail("the session has stopped with")
def after_the_source_restarts():
    restart_the_source(flips=True)


@case("R1595", seconds=40)
@expected_to_fail("it cannot be restored")
def from_a_save():
    restore(flips=True)


@case("R1595")
def control():
    restart_the_source(flips=False)


@case("R1595")
def control_of_the_save():
    restore(flips=False)

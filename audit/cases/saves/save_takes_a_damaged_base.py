"""One bit flips in the source's memory, and every member then writes a base. Later a digest covers that bit, both followers
object, and the session stops. The operator saves it, closes it by force and restores it, as docs/saving.md says.

Two disks have a sound base. So the copy must have the sound state, and a command must say that its state is disputed.
"""

import os

from dead_hosts_objection_stands import flip_a_bit, with_failing_memory
from harness import apps, case, demand, say, wait_for

# Digests reach this page after the bases are written. files/flipped_memory.c changes the word after the mark.
MARK = 5 << 16
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const {MARK}) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param $length i32)
  (if (i32.eq (local.get $length) (i32.const 1)) (then
   (drop (call $send (local.get $client) (i32.const {MARK + 8}) (i32.const 8)))))))"""


def write_bases(cluster, session, client):
    for _ in range(40):
        client.must_be_served(*(os.urandom(1 << 16) for _ in range(16)))
    wait_for(lambda: sum(it["base"]["index"] > 0 for it in cluster.members(session).values()) == 3, "three new bases", 0.2)


def restore_after_a_flip(is_before_the_bases):
    cluster = with_failing_memory(3)
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    if is_before_the_bases:
        flip_a_bit(cluster, client.source)
    write_bases(cluster, session, client)
    if not is_before_the_bases:
        flip_a_bit(cluster, client.source)
    client.stream(500, b"one more")
    wait_for(lambda: sum("Diverged" in cluster.log(host) for host in cluster.hosts) == 2, "both followers to object")
    client.stream(0)
    wait_for(lambda: cluster.state(session) == "stalled", "the session to stop", 0.2)

    save = cluster.directory / "save"
    results = [cluster.attempt("session", "save", session, "--out", save)]
    cluster.operate("session", "close", session, "--force")
    results.append(cluster.attempt("session", "restore", "again", "--from", save))
    if results[-1].status:
        cluster.operate("session", "restore", "again", "--from", save, "--accept-divergence")
    told = " ".join(it.text for it in results)
    word = int.from_bytes(cluster.client("again").must_be_answered(b"?"), "little")
    say(word, told)
    demand(word == 0 and "diverge" in told, f"the copy has the word {word:#x}, and the commands said: {told}")


@case("R1680", seconds=45)
def flip_before_the_bases():
    restore_after_a_flip(is_before_the_bases=True)


@case("R1680", seconds=45)
def control():
    restore_after_a_flip(is_before_the_bases=False)

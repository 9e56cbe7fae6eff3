"""A follower's memory fails: its replay diverges once, and it dies. The other follower agrees with the source, a spare takes
the dead host's place, and every log is trimmed past that entry.

Later a power cut leaves all three logs, and only the source's base. The session must reopen, as it does in R1001's case.
"""

import os
import time

from harness import Cluster, apps, case, demand, machine, need, wait_for

# It counts its inputs, just after the mark that files/flipped_memory.c looks for.
APP = f"""(module {apps.IMPORTS} (memory 37)
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_input") (param $client i32) (param i32)
  (i64.store (i32.const 8) (i64.add (i64.load (i32.const 8)) (i64.const 1)))
  (drop (call $send (local.get $client) (i32.const 8) (i32.const 8)))))"""


def trim_all_so_far(cluster, session, client):
    starts = lambda: [it["log_start"] or 0 for it in cluster.members(session).values()]
    before = max(starts())
    for _ in range(40):
        client.must_be_served(*(os.urandom(1 << 16) for _ in range(16)))
    wait_for(lambda: min(starts()) > before, "every log to be trimmed")
    time.sleep(1)


def with_failing_memory(hosts, **settings):
    cluster = Cluster(hosts, start=False, **settings)
    cluster.environment |= {"LD_PRELOAD": machine.library("flipped_memory"), "FLIP_FILE": str(cluster.directory / "flip")}
    return cluster


def flip_a_bit(cluster, host):
    flip = cluster.directory / f"flip.{cluster.processes[host].pid}"
    flip.touch()
    wait_for(lambda: not flip.exists(), "the bit to flip")


def lose_a_follower_and_later_two_bases(diverges):
    cluster = with_failing_memory(4)
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    trim_all_so_far(cluster, session, client)
    source = client.source
    faulty = next(host for host in cluster.members(session) if host != source)
    if diverges:
        flip_a_bit(cluster, faulty)
        client.send(b"one more")
        wait_for(lambda: "Diverged" in cluster.log(faulty), "the divergence", every=0.005)
        # Long enough for a report, and too short for a new copy.
        time.sleep(0.15)
    cluster.kill(faulty)
    crew = [host for host in cluster.hosts if host != faulty]
    wait_for(lambda: cluster.with_a_base(session) == crew, "the crew to be repaired")
    trim_all_so_far(cluster, session, client)
    need(client.source == source, "the session has moved")
    need(not any("Diverged" in cluster.log(host) for host in crew), "another host has diverged")

    cluster.kill(*crew)
    for host in set(crew) - {source}:
        for base in (cluster.data(host) / "bases").glob("*.base"):
            base.unlink()
    cluster.start(*crew)
    is_served = client.is_served(20)
    demand(is_served, f"after 20 s it is {cluster.state(session)}, and only {cluster.with_a_base(session)} has a base: {client}")


@case("R1211", seconds=45, cores=1)
def after_a_divergence():
    lose_a_follower_and_later_two_bases(diverges=True)


@case("R1211", seconds=25, cores=1)
def control():
    lose_a_follower_and_later_two_bases(diverges=False)

"""Voters that can get no base must be replaced, also if several sessions have one on the same host.

The host comes back with an empty disk, and nothing reaches its bulk port. Each session's base then seems to wait for the others'.
"""

import time

from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, need, still_sky, wait, wait_for


def lose_a_host(count):
    cluster = Cluster(4, still_sky(4, more="link_mbit = 40"), has_network=True, start=False)
    cluster.start(0, 1, 2, "t0")
    served = [cluster.serve(f"notes-{number}", apps.notes(8)) for number in range(count)]
    for _, client in served:
        client.stream(20, b"input")
    victim = 2
    for session, client in served:
        if client.source == victim:
            cluster.operate("session", "move", session, "--to", 0)
    cluster.network.impose([(FIRST_HOST + host, FIRST_HOST + victim) for host in cluster.hosts], loss=1, only_bulk=True)
    cluster.restart(victim, emptied=True)
    for session, _ in served:
        wait_for(lambda: victim in cluster.members(session), "it to join again", every=0.2)
    cluster.start(3)
    began = time.time()
    short = lambda: [session for session, _ in served if len(cluster.with_a_base(session)) < 3]
    need(len(short()) == count, "a base has arrived")
    wait(lambda: not short(), 100, 1)
    demand(not short(), f"{len(short())} of {count} sessions have had two whole copies for 100 s, with a spare host in range")
    return f"all had three whole copies after {time.time() - began:.0f} s"


@case("T11", seconds=90)
def four_sessions():
    return lose_a_host(4)


@case("T11", seconds=50)
def control():
    return lose_a_host(1)

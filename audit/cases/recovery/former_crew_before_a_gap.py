"""A former crew must not serve because the session left it across a gap in the sky. Every clock is right.

Hosts 0 to 2 set, and hosts 3 to 5 rise three seconds later and take the session. They set in turn with nobody to hand it to, and keep
whole disks. Host 0 was down during the move, and hosts 1 and 2 get their old disks back before they rise again. A client that was away returns.
"""

import shutil
import time

from harness import Witness, case, demand, mixed_cluster, need, say, sleep_until, wait_for

# In real seconds. The sky is fast, so that a set host is soon far away.
FIRST_SETS_S, SECOND_SETS_S, FIRST_RISES_AGAIN_S, SPEEDUP = 35, 65, 80, 50


def sky(gap_s):
    passes = [(host, -1, FIRST_SETS_S, 25) for host in range(3)] + [(host, FIRST_SETS_S + gap_s, SECOND_SETS_S, 1) for host in range(3, 6)]
    passes += [(host, FIRST_RISES_AGAIN_S, 2000, 1) for host in range(3)]
    rows = (f"{{ host = {host}, rise_s = {rise * SPEEDUP}, set_s = {end * SPEEDUP}, reach_after_s = {reach * SPEEDUP} }}" for host, rise, end, reach in passes)
    return f'[sky]\nsites = ["farm"]\nspeedup = {SPEEDUP}\npasses = [{", ".join(rows)}]\n'


def check(gap_s):
    cluster = mixed_cluster(6, sky(gap_s), start=False)
    cluster.start(0, 1, 2, "t0")
    load = Witness(cluster, keeps_position=False)
    stayed, returned = load.clients
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    need(time.time() < cluster.epoch + FIRST_SETS_S - 5, "the set-up took too long")
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()
    cluster.start(3, 4, 5)
    wait_for(lambda: stayed.source > 2 and cluster.with_a_base(load.session) == [3, 4, 5], "hosts 3, 4 and 5 to be the crew", every=0.3)
    stayed.must_be_served()
    load.send_away(stayed)
    need(time.time() < cluster.epoch + SECOND_SETS_S, "the move took too long")
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    sleep_until(cluster.epoch + SECOND_SETS_S + 1)
    # Nothing here keeps hosts from reaching those that have set.
    cluster.freeze(3, 4, 5)
    sleep_until(cluster.epoch + FIRST_RISES_AGAIN_S)

    for host in (1, 2):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(0, 1, 2)
    returned.come_back()
    is_served = returned.is_served(15)
    say("the client that returned:", returned)
    demand(not is_served, f"the former crew serves, without the last of {stayed.acknowledged} acknowledged inputs")


@case("R31", seconds=100)
def of_three_seconds():
    check(gap_s=3)


@case("R31", seconds=100)
def control():
    check(gap_s=-3)

"""A former crew must not serve because the real one has set.

The session moves from hosts 0 to 2 to hosts 3 to 5, which then set with nobody to hand it to. They keep whole disks, and
cannot be reached. Host 0 was down during the move, and hosts 1 and 2 get their old disks back. A client that was away returns.
"""

import shutil
import time

from harness import FormerCrew, Witness, case, demand, mixed_cluster, need, sky_of, sleep_until

# In real seconds. The sky is fast, so that a set host is soon far away.
SETS_S, SPEEDUP = 80, 50


class SettingCrew(FormerCrew):
    def __init__(self, reach_after_s, more_hosts):
        windows = [(-10, 50_000)] * 3 + [(-10, SETS_S * SPEEDUP)] * 3 + [(80_000, 80_100)] * more_hosts
        cluster = mixed_cluster(len(windows), sky_of(windows, more=f"speedup = {SPEEDUP}\nreach_after_s = {reach_after_s}"), start=False)
        cluster.start(0, 1, 2, "t0")
        Witness.__init__(self, cluster, keeps_position=False)


def check(reach_after_s, more_hosts=0):
    load = SettingCrew(reach_after_s, more_hosts)
    cluster, (stayed, returned) = load.cluster, load.clients
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()
    load.move_on()
    load.send_away(stayed)
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    need(time.time() < cluster.epoch + SETS_S, "the move took too long")
    cluster.freeze(3, 4, 5)
    sleep_until(cluster.epoch + SETS_S + 20)

    for host in (1, 2):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(0, 1, 2)
    returned.come_back()
    demand(not returned.is_served(15), f"the former crew serves, without the last of {stayed.acknowledged} acknowledged inputs")


@case("R25", seconds=115)
def out_of_reach():
    check(reach_after_s=1)


@case("R25", seconds=115)
def large_sky():
    check(reach_after_s=50_000, more_hosts=70)


@case("R25", seconds=115)
def control():
    check(reach_after_s=50_000)

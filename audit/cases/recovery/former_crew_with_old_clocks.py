"""A former crew must not serve because its wall clocks are wrong.

The session moves from hosts 0 to 2 to hosts 3 to 5, which have risen meanwhile and stay in range with whole disks. Host 0 was down
during the move. It comes back with hosts 1 and 2, which have their old disks. All three have the time at which those disks were copied,
as machines do that keep the time on their disks. The real crew is paused for a while, and a client that was away returns.
"""

import shutil
import time

from harness import FormerCrew, Witness, case, demand, mixed_cluster, need, say, sky_of, sleep_until

# In real seconds. The sky is fast, so that a host is far away until shortly before it rises.
RISES_S, SPEEDUP = 55, 50


class RisingCrew(FormerCrew):
    def __init__(self):
        windows = [(-10, 50_000)] * 3 + [(RISES_S * SPEEDUP, 90_000)] * 3
        cluster = mixed_cluster(6, sky_of(windows, more=f"speedup = {SPEEDUP}"), start=False, steppable_clocks=True)
        cluster.start(0, 1, 2, "t0")
        Witness.__init__(self, cluster, keeps_position=False)


def check(has_old_clocks, is_paused=True):
    load = RisingCrew()
    cluster, (stayed, returned) = load.cluster, load.clients
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    copied_at = time.time()
    need(copied_at < cluster.epoch + 25, "the set-up took too long")
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()
    sleep_until(cluster.epoch + RISES_S + 1)
    load.move_on()
    load.send_away(stayed)
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    if is_paused:
        cluster.freeze(3, 4, 5)

    for host in (1, 2):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    for host in range(3):
        cluster.step_clock(host, int(copied_at - time.time()) * has_old_clocks)
    cluster.start(0, 1, 2)
    returned.come_back()
    is_served = returned.is_served(15) and returned.source < 3
    say("the client that returned:", returned, "at host", returned.source)
    if is_served:
        for host in range(3):
            cluster.step_clock(host, 0)
        cluster.thaw(3, 4, 5)
        time.sleep(10)
        say("with every host up and every clock right:", {host: (each["role"], each["term"]) for host, each in cluster.members(load.session).items()})
    demand(not is_served, f"the former crew serves, without the last of {stayed.acknowledged} acknowledged inputs")


@case("R30", seconds=90)
def while_the_real_one_is_paused():
    check(has_old_clocks=True)


@case("R30", seconds=90)
def while_the_real_one_is_up():
    check(has_old_clocks=True, is_paused=False)


@case("R30", seconds=90)
def control():
    check(has_old_clocks=False)

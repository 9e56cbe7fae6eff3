"""The disk for bases of host 0, which is not the source, hangs. The crew sets at 40 s, and three healthy hosts are in range.

They have to fetch the app's bundle, which hosts 1 and 2 can give them. One fault must not stop the session.
"""

import itertools
import re
import time

from harness import Cluster, apps, case, demand, machine, need, say, sky_of, sleep_until, wait

SETS_AT_S = 40


def move_on(hung):
    cluster = Cluster(6, sky_of([(-10, SETS_AT_S)] * 3 + [(-10, 100_000)] * 3), start=False)
    cluster.environment["LD_PRELOAD"] = f"{machine.library('hung_disk')} {machine.library('hung_reads')}"
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    if client.source != 1:
        cluster.operate("session", "move", session, "--to", 1)
    client.stream(10, apps.note("a note"))
    (cluster.data(hung) / "bases.hung").touch()
    cluster.start(3, 4, 5)
    began = time.time()
    need(began < cluster.epoch + SETS_AT_S - 15, "the set-up left no time for the move")

    sleep_until(cluster.epoch + SETS_AT_S + 4)
    wait(lambda: client.output_at > time.time() - 0.2, 120)
    times = [began, *(event[0] for event in client.record.of("output", since=began)), time.time()]
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    say("newcomers:", [re.findall(r"Seeding|CopyFailed|Hot", cluster.log(host)) for host in (3, 4, 5)])
    demand(not client.refusals(began), f"one hung disk stopped the session for {gap:.0f} s: {set(client.refusals(began))}")


@case("H1590", seconds=80)
def of_the_lowest_host():
    move_on(hung=0)


@case("H1590", seconds=50)
def control():
    """The same fault on the other follower, which nobody asks for the bundle."""
    move_on(hung=2)

"""When one station fails, each session pauses once for 0.2 s. Here its disk is slow, and the session goes on to move."""

import subprocess
import time

from harness import Cluster, apps, case, demand, say
from slow_station_pauses_again_and_again import SLOW_SYNCS

MOVES = 30


def move_beside(sync_ms):
    cluster = Cluster(start=False)
    stations, library, switch = cluster.stations, cluster.directory / "slow.so", cluster.directory / "is-slow"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=SLOW_SYNCS, text=True, check=True)
    stations.start("farm/1")
    stations.environment = {"LD_PRELOAD": str(library), "IS_SLOW": str(switch), "SYNC_MS": str(sync_ms)}
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("job", apps.echo())
    cluster.client(session, 1).stream(500)
    switch.touch()
    for _ in range(100):
        client.must_be_served()
    pauses = []
    for _ in range(MOVES):
        move, waits = cluster.operate_in_background("session", "move", session, "--to", (client.source + 1) % 3), []
        while move.poll() is None or sum(waits) < 0.7:
            began = time.time()
            client.must_be_served()
            waits.append(time.time() - began)
        pauses.append(round(max(waits), 3))
    say(pauses)
    long = [pause for pause in pauses if pause > 0.19]
    demand(len(long) < 2, f"the session paused again at {len(long)} of {MOVES} handovers: {long}")


@case("T1608", seconds=30, cores=4)
def with_syncs_of_250_ms():
    move_beside(sync_ms=250)


@case("T1608", seconds=30, cores=4)
def control():
    """Its sync never ends."""
    move_beside(sync_ms=100_000)

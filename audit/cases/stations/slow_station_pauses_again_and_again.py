"""When one station fails, each session pauses once for 0.2 s, and then goes on with the other. Here each sync of one station's
disk is slow, as when a disk is failing."""

import subprocess
import time

from harness import Cluster, apps, case, demand, say

SLOW_SYNCS = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) {
    if (access(getenv("IS_SLOW"), F_OK) == 0) usleep(1000 * atoi(getenv("SYNC_MS")));
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}"""


def serve_beside(sync_ms):
    cluster = Cluster(start=False)
    stations, library, switch = cluster.stations, cluster.directory / "slow.so", cluster.directory / "is-slow"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=SLOW_SYNCS, text=True, check=True)
    stations.start("farm/1")
    stations.environment = {"LD_PRELOAD": str(library), "IS_SLOW": str(switch), "SYNC_MS": str(sync_ms)}
    cluster.start(*cluster.hosts, "t0")
    _, client = cluster.serve("job", apps.echo())
    switch.touch()
    waits = []
    while sum(waits) < 15:
        began = time.time()
        client.must_be_served()
        waits.append(time.time() - began)
    pauses = [wait for wait in waits if wait > 0.19]
    say(stations.states())
    demand(len(pauses) <= 4, f"the session paused {len(pauses)} times in 15 s, for {sum(pauses):.1f} s in all")


@case("T1413", seconds=25, cores=1)
def with_syncs_of_1300_ms():
    serve_beside(sync_ms=1300)


@case("T1413", seconds=25, cores=1)
def with_syncs_of_250_ms():
    serve_beside(sync_ms=250)


@case("T1413", seconds=25, cores=1)
def control():
    """Its sync never ends."""
    serve_beside(sync_ms=100_000)

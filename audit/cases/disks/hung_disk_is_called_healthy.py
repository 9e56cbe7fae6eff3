"""A host whose syncs never end must not say that it is healthy."""

import subprocess

from base_directory_vanishes import SHORT_LOGS
from harness import Cluster, apps, case, demand, machine, wait, wait_for

HANGING_SYNCS = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    for (; !access(HANG, F_OK); usleep(10000)) close(creat(HUNG, 0600));
    return syscall(SYS_fdatasync, file);
}
"""


@case("H40", seconds=20)
def on_a_follower():
    cluster = Cluster(start=False)
    hang, hung, library = (cluster.directory / name for name in ("hang", "hung", "hanging_syncs.so"))
    build = ["cc", "-shared", "-fPIC", f'-DHANG="{hang}"', f'-DHUNG="{hung}"', "-xc", "-", "-o", library]
    subprocess.run(build, input=HANGING_SYNCS, text=True, check=True)
    cluster.wrappers[2] = ["env", f"LD_PRELOAD={library}"]
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("s", apps.notes())
    cluster.wait_until_whole(session)
    hang.touch()
    client.stream(20, apps.note("x"))
    wait_for(hung.exists, "a sync")
    is_reported = lambda: "disk" in str(cluster.page(2, "health")[1])
    demand(wait(is_reported, 10), "/health is still 200, or does not name the disk, 10 s into a sync")


def check(directory, words):
    cluster = Cluster(tables=SHORT_LOGS, start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("hung_disk")
    cluster.start(*cluster.hosts, *cluster.terminals)
    _, client = cluster.serve("s", apps.notes())
    twin = cluster.data(2) / f"{directory}.hung"
    twin.touch()
    client.stream(100, apps.note("x" * 8000))
    wait_for(lambda: twin.stat().st_size, "a sync")
    is_named = lambda: "a disk that is full, failing or hung" in cluster.attempt("status").output
    demand(wait(lambda: cluster.page(2, "health") == (503, words), 30), f"/health is {cluster.page(2, 'health')}")
    demand(wait(is_named, 10) and cluster.metric(2, "statite_disk_failing"), "`status` or the metrics miss the disk")
    twin.unlink()
    demand(wait(lambda: cluster.page(2, "health")[0] == 200 and not is_named(), 30), "the disk answers, and is still blamed")


@case("H40", seconds=15)
def of_the_log():
    check("log", "the log's disk hangs\n")


@case("H40", seconds=20)
def of_the_bases():
    check("bases", "the bases' disk hangs\n")

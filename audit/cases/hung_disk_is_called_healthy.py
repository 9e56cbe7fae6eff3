"""A host whose syncs never end must not say that it is healthy."""

import subprocess

from harness import Cluster, apps, case, demand, expected_to_fail, wait, wait_for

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
@expected_to_fail("/health is still 200")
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

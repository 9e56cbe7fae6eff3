"""A session must be served while a healthy host is in range, even if the next two to rise have disks for bases that hang.

Their disks for logs work. The healthy host is idle, and in range from well before the source sets at 40 s.
"""

import time

from full_base_disks_go_unnoticed import WINDOWS
from harness import Cluster, apps, case, demand, machine, sky_of, wait, wait_for


@case("H41", seconds=50)
def of_the_next_two_hosts():
    cluster = Cluster(6, sky_of(WINDOWS), start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("hung_disk")
    cluster.start(0, 1, 2, "t0")
    client = cluster.client(cluster.create("notes", apps.notes(9)))
    client.stream(10, apps.note("a note"))
    twins = [cluster.data(host) / "bases.hung" for host in (3, 4)]
    for host, twin in zip((3, 4), twins):
        cluster.start(host)
        twin.touch()
    wait_for(lambda: any(twin.stat().st_size for twin in twins), "a sync to hang")
    cluster.start(5)
    time.sleep(max(0, cluster.epoch + 45 - time.time()))
    before = client.acknowledged
    demand(
        wait(lambda: client.acknowledged > before, 30),
        f"nothing was served from 5 s to 35 s after the source set, while host 5 was idle. The client is told {client.refusal}",
    )

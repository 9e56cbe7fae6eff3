"""A session must be served while a healthy host is in range, even if the next two to rise have no room for bases.

Their disks for logs have room. The healthy host is idle, and in range from well before the source sets at 40 s.
"""

import time

from harness import Cluster, apps, case, demand, disks, machine, need, sky_of

WINDOWS = [(-80, 40), (-80, 30), (-80, 25), (5, 400), (5, 300), (15, 250)]


def check(full):
    cluster = Cluster(6, sky_of(WINDOWS), start=False)
    for host in (3, 4):
        machine.mount(cluster.data(host) / full, 256)
        disks.fill(cluster.data(host) / full)
    cluster.start(0, 1, 2, "t0")
    client = cluster.client(cluster.create("notes", apps.notes(9)))

    def work_until(second):
        """Returns how many inputs were served."""
        before = client.acknowledged
        while time.time() < cluster.epoch + second:
            if client.offered - client.acknowledged < 50:
                client.send(apps.note("a note"))
            time.sleep(0.05)
        return client.acknowledged - before

    cluster.start(3, 4, may_refuse=True)
    work_until(18)
    cluster.start(5)
    work_until(38)
    need(not client.refusal, "the session was refused before its source had set")
    work_until(45)
    demand(
        work_until(75),
        f"nothing was served from 5 s to 35 s after the source set, while host 5 was idle. The client is told {client.refusal}",
    )


@case("H9", seconds=75)
def of_the_next_two_hosts():
    check(full="bases")


@case("H9", seconds=75)
def control():
    check(full="log")

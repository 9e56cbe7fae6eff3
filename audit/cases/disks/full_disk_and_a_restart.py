"""One full disk and a mere restart of another host must not stop a session.

Two more hosts, empty and healthy, come into reach. Every host is then running, and four of the five have room.
"""

import time

from harness import Cluster, apps, case, demand, disks, machine, wait_for


def work(client, seconds, until=lambda: False):
    """Returns how many inputs were served."""
    deadline, before = time.time() + seconds, client.acknowledged
    while time.time() < deadline and not until():
        if client.offered - client.acknowledged < 20:
            client.send(apps.note("a note").ljust(60000, b"\0"))
        time.sleep(0.005)
    return client.acknowledged - before


@case("H10", seconds=60)
def with_spare_hosts():
    cluster = Cluster(5, start=False)
    machine.mount(cluster.data(0), 200)
    cluster.start(0, 1, 2, "t0")
    _, client = cluster.serve("notes", apps.notes(9))
    work(client, 3)
    disks.fill(cluster.data(0))
    wait_for(lambda: work(client, 1) >= 0 and "cannot write the log" in cluster.log(0), "host 0 to run out of room")
    wait_for(lambda: work(client, 3), "the session to be served with one full disk")

    victim = 2 if client.source != 2 else 1
    cluster.kill(victim)
    cluster.start(victim, 3, 4)
    work(client, 5)
    served = work(client, 40, until=lambda: not client.refusal) or work(client, 2)
    demand(served, f"nothing was served for 45 s with all five hosts up. The client is told {client.refusal}")

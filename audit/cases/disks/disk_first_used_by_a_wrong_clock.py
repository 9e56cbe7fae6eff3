"""A disk's age must not depend on what its host's clock said when the disk was first used.

Two spare hosts start for the first time with clocks that are an hour fast, and their peers correct them. The clocks are then put
right, and later the power is cut.
"""

import time

from harness import Cluster, apps, case, demand, wait_for


@case("R26", seconds=30)
def and_then_a_power_cut():
    cluster, spares = Cluster(5, start=False, steppable_clocks=True), (3, 4)
    for host in spares:
        cluster.step_clock(host, 3600)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    for host in spares:
        cluster.start(host)
        wait_for(lambda: cluster.attempt("status") and "time was wrong" in cluster.log(host), f"host {host} to learn the time", every=0.2)
        cluster.step_clock(host, 0)
    # The crew's last service must come after the spares' start.
    client.stream(20, b"hello")
    time.sleep(3)

    cluster.restart(*cluster.hosts)
    demand(client.is_served(30), f"the session does not reopen, and waits for {cluster.show(session).get('waits_for')}")

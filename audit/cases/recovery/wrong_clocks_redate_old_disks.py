"""Disks that were first used by right clocks must not count as new because the clocks were later wrong for a while.

Every host's clock runs an hour fast until the hosts agree on that time. The clocks are right again after a power cut.
"""

import time
from datetime import datetime

from harness import Cluster, apps, case, demand, say, wait


def cut_the_power_after_fast_clocks(has_restarted):
    cluster = Cluster(3, steppable_clocks=True)
    if has_restarted:
        cluster.restart(*cluster.hosts)
    session, client = cluster.serve("notes", apps.notes())
    client.stream(20, b"hello")
    for host in cluster.hosts:
        cluster.step_clock(host, 3600)
    stored = lambda host: [datetime.fromisoformat(it.read_text()) for it in (cluster.data(host) / "bases").glob("agreed-time")]
    is_agreed = lambda: all(any(it.timestamp() > cluster.epoch + 1800 for it in stored(host)) for host in cluster.hosts)
    say("agreed:", wait(lambda: cluster.attempt("status") and is_agreed(), 15 if has_restarted else 60, every=0.5))

    # Until it has served again, the crew's last service may bear the fast time too.
    for _ in range(2):
        cluster.kill(*cluster.hosts)
        for host in cluster.hosts:
            cluster.step_clock(host, 0)
        cluster.start(*cluster.hosts)
        demand(client.is_served(30), f"the session does not reopen, and waits for {cluster.show(session).get('waits_for')}")
        time.sleep(4)


@case("R45", seconds=40)
def of_hosts_that_have_never_restarted():
    cut_the_power_after_fast_clocks(has_restarted=False)


@case("R45", seconds=30)
def control():
    cut_the_power_after_fast_clocks(has_restarted=True)

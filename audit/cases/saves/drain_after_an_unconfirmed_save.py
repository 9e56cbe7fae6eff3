"""A save of a session that waits to be confirmed must not hold up a drain.

The power is cut while the only client is away, and the stations lose their disks. An operator saves the session, and drains one of its hosts.
"""

from harness import Cluster, apps, case, demand, need, wait_for
from harness.histories import wait_for_an_operator


def drain_while_unconfirmed(saves):
    cluster = Cluster(4)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_served()
    client.leave()
    cluster.kill(*cluster.hosts)
    cluster.stations.forget()
    cluster.start(*cluster.hosts)
    wait_for_an_operator(cluster, session)
    host = wait_for(lambda: cluster.with_a_base(session)[2:], "three members with a base", every=0.2)[0]
    if saves:
        cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    drain = cluster.attempt("host", "drain", host, "--wait", "30s")

    cluster.operate("cluster", "add-stations", "--disks-are-current")
    client.come_back()
    client.must_be_served()
    need(cluster.attempt("host", "drain", host, "--wait", "60s").status == 0, "the drain does not end after the confirmation")
    demand(drain.status == 0, f"the drain waits: {drain.text}")


@case("O48", seconds=35)
def while_its_client_is_away():
    drain_while_unconfirmed(saves=True)


@case("O48", seconds=10)
def control():
    drain_while_unconfirmed(saves=False)

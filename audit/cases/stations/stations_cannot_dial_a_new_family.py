"""Hosts' addresses can be changed while sessions are served, also from IPv4 to IPv6.

Every host listens on `[::]` throughout, so it is at both its old address and its new one. Nothing fails.
"""

from dual_stack_cannot_dial import cluster_with
from harness import apps, case, changes, demand


def renumber(new_ip):
    cluster = cluster_with(["127.0.0.1"] * 3, ["[::]"] * 3)
    session = cluster.create("job", apps.echo())
    client = cluster.client(session, terminal="farm/1")
    client.must_be_served()
    for host in cluster.hosts:
        for plane in 0, 1:
            port = cluster.address(host)[1] + 10 * host + plane
            changes.edit(cluster.file, f'"127.0.0.1:{port}"', f'"{new_ip}:{port}"')
        cluster.operate("cluster", "apply")

    # Connections to the old addresses last until the hosts restart.
    cluster.wait_until_whole(session)
    cluster.restart(*cluster.hosts)
    demand(client.is_served(20), f"everything is running, and the stations are {cluster.stations.states()}: {client}")


@case("H1181", seconds=35)
def to_ipv6():
    renumber("[::1]")


@case("H1181")
def control():
    renumber("127.0.0.2")

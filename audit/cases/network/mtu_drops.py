"""The path's MTU drops under a session, as when a route changes to a tunnel."""

import os

from harness import Cluster, apps, case, demand
from small_packets import set_mtu


@case("H44")
def under_a_session():
    set_mtu(1500)
    cluster = Cluster(4)
    _, client = cluster.serve("echo", apps.echo())
    client.must_be_served(os.urandom(3000))
    set_mtu(1280)
    demand(client.is_served(10, os.urandom(3000)), f"an input of 3,000 bytes was not served: {client}")
    # One of these hosts has to fetch the app and a base first.
    for host in cluster.hosts:
        moved = cluster.attempt("session", "move", "echo", "--to", str(host))
        demand(not moved.status or "already" in moved.text, moved.text)
        demand(client.is_served(10, os.urandom(30_000)), f"a large input was not served on host {host}: {client}")

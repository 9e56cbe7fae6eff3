"""`statite status` must fail while a session can commit nothing. Here writes to files fail on both followers."""

import resource
import time

from harness import Witness, case, demand, mixed_cluster, need


@case("O12", seconds=25)
def with_no_follower_that_can_write():
    cluster = mixed_cluster()
    load = Witness(cluster)
    for host in load.followers:
        resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    time.sleep(5)
    client = load.clients[0]
    need(not client.is_served(15), "the writes did not fail")
    need(all(map(cluster.is_running, cluster.hosts)), "a host has stopped")
    status = cluster.attempt("status")
    demand(
        status.status != 0,
        f"the clients have been refused as {client.refusal} for 18 s, and `statite status` succeeds: {status.text}",
    )

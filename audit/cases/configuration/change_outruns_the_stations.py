"""A revocation comes a moment before the stations connect, or before the third host counts, as just after a site's start."""

from harness import Cluster, case, changes, demand, wait, wait_for


@case("T1450", cores=2)
def of_a_bare_majority():
    cluster = Cluster(start=False)
    cluster.has_started = True
    cluster.start(*cluster.hosts)
    wait_for(lambda: not cluster.attempt("cluster", "revoke", "credential", f"{1:032x}").status, "all three hosts to count")
    # A command would wait for a dead host, and the stations would connect meanwhile.
    cluster.attempt("cluster", "revoke", "host", 2)
    version = max(changes.versions(cluster, [0, 1]))
    command = cluster.operate_in_background("cluster", "revoke", "credential", f"{2:032x}")
    changes.wait_for_version(cluster, version + 1, [0, 1])
    wait(lambda: command.poll() is not None, 0.3)
    cluster.stations.start(*cluster.stations.names)
    demand(command.wait() == 0, f"it did not wait for a station: {cluster.log('operator')}")


@case("T1450", cores=2)
def beside_a_host_that_is_catching_up():
    cluster = Cluster(start=False, has_network=True, stations=0)
    cluster.part(2)
    cluster.start(*cluster.hosts)
    command = cluster.operate_in_background("cluster", "revoke", "credential", f"{1:032x}")
    wait(lambda: command.poll() is not None, 0.3)
    cluster.lose(0)
    demand(command.wait() == 0, f"it did not wait for the host: {cluster.log('operator')}")

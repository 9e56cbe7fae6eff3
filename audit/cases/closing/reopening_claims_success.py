"""`add-stations --disks-are-current` exits with 0 only if it has left no session stopped."""

from harness import Cluster, case, demand, machine, wait_for
from harness.before_stations import upgraded


def reopen(cluster: Cluster) -> machine.Result:
    cluster.attempt("cluster", "add-stations", "--wait", "0s")
    cluster.stations.install("farm/1", "farm/2")
    cluster.stations.start("farm/1", "farm/2")
    return cluster.attempt("cluster", "add-stations", "--disks-are-current")


@case("O310", seconds=40)
def a_client_disputes() -> None:
    cluster, session, *_ = upgraded(has_old_disks=True)
    wait_for(lambda: cluster.state(session) == "disputed", "the dispute", 0.2)
    done = reopen(cluster)
    demand(done.status == 1 and "job" in done.text, f"it exited with {done.status}: {done.text}")


@case("O310", seconds=60)
def a_crew_has_not_started_yet() -> None:
    cluster, _, client, crew = upgraded(7)
    cluster.kill(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host not in crew))
    done = reopen(cluster)
    cluster.start(*crew)
    demand(done.status or client.is_served(15), f"it exited with 0, and the session waits for it: {done.text}")

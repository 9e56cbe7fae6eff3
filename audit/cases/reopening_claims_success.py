"""`add-stations --disks-are-current` exits with 0 only if it has left no session stopped."""

import shutil

from harness import Cluster, apps, case, demand, machine, wait_for


def reopen(cluster: Cluster) -> machine.Result:
    cluster.attempt("cluster", "add-stations", "--wait", "0s")
    cluster.stations.install("farm/1", "farm/2")
    cluster.stations.start("farm/1", "farm/2")
    return cluster.attempt("cluster", "add-stations", "--disks-are-current")


@case("O310", seconds=40)
def a_client_disputes() -> None:
    cluster = Cluster(stations=0)
    session, client = cluster.serve("notes", apps.notes())
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "old")
    cluster.thaw(*cluster.hosts)
    client.must_be_answered(apps.note("after the backup"))
    cluster.kill(*cluster.hosts)
    shutil.rmtree(cluster.directory / "data")
    (cluster.directory / "old").rename(cluster.directory / "data")
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "disputed", "the dispute", 0.2)
    done = reopen(cluster)
    demand(done.status == 1 and "notes" in done.text, f"it exited with {done.status}: {done.text}")


@case("O310", seconds=60)
def a_crew_has_not_started_yet() -> None:
    cluster = Cluster(7, stations=0)
    session, client = cluster.serve("notes", apps.notes())
    crew = sorted(cluster.members(session))
    cluster.kill(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host not in crew))
    done = reopen(cluster)
    cluster.start(*crew)
    demand(done.status or client.is_served(15), f"it exited with 0, and the session waits for it: {done.text}")

"""A station that `apply` has agreed to list must not make a power cut need an operator (promise 17)."""

from harness import Cluster, apps, case, changes, demand, machine, wait_for


def list_a_station(is_initialized):
    cluster = Cluster()
    stations, (_, client) = cluster.stations, cluster.serve("job", apps.echo())
    machine.run("keys", "station", "farm/3", "--key", cluster.key, "--out", stations.file("farm/3", "credential"))
    stations.install("farm/3")
    if is_initialized:
        stations.init("farm/3")
    stations.start("farm/3")
    changes.edit(cluster.file, '"farm/2"', '"farm/2", "farm/3"')
    wait_for(lambda: "does not answer" not in cluster.attempt("cluster", "diff").text, "farm/3 to answer")
    applied = cluster.attempt("cluster", "apply")
    client.must_be_served()

    cluster.kill(*cluster.hosts)
    stations.kill(*stations.names)
    stations.start(*stations.names)
    cluster.start(*cluster.hosts)
    is_served = client.is_served(20)
    demand(is_served, f"`apply` exited with {applied.status}, and a power cut then stopped the site: {stations.states()}")


@case("T1576", seconds=25)
def started_on_an_empty_directory():
    list_a_station(is_initialized=False)


@case("T1576")
def control():
    list_a_station(is_initialized=True)

"""An empty directory may be a mount point without its disk. No earlier session relies on a station there until `--init`."""

import time

from harness import Cluster, apps, case, demand, wait


@case("R901", seconds=25)
def until_it_is_initialized():
    cluster = Cluster(start=False)
    stations = cluster.stations
    # A new site's stations need no `--init`.
    for name in stations.names:
        stations.data(name).mkdir()
    cluster.start(*cluster.hosts, "t0")
    _, client = cluster.serve("job", apps.notes())
    demand(wait(lambda: not list(cluster.directory.glob("*.data/uninitialized")), 10), "the first session initialised no station")
    stations.kill("farm/1")
    stations.data("farm/1").rename(cluster.directory / "unmounted")
    stations.data("farm/1").mkdir()
    for name in ("second", "third"):
        stations.start("farm/1")
        cluster.serve(name, apps.notes())
        # Every source notes at every station each second.
        time.sleep(2)
        demand(stations.states()["farm/1"] == "uninitialized", f"after a creation, the stations are {stations.states()}")
        stations.kill("farm/1")
    stations.init("farm/1")
    stations.start("farm/1")
    demand(wait(lambda: stations.states()["farm/1"] == "up", 20, 0.05), f"after --init, the stations are {stations.states()}")
    stations.kill("farm/2")
    demand(client.is_served(5), "a station that is `up` cannot serve alone")

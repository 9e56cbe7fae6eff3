"""docs/changing-a-cluster.md: a station's cluster file need not be kept current, and in a replacement of the key it gets only
a new credential and SIGHUP. Here one station is down during `authority add`, and is back before its own renewal."""

import signal
import time

from harness import Cluster, apps, case, changes, demand, machine


def replace_the_key(down):
    cluster = Cluster()
    _, client = cluster.serve("job", apps.probe())
    cluster.stations.kill(*down)
    new_key = changes.add_key(cluster)
    cluster.reload("t0")
    time.sleep(3)
    machine.run("keys", "renew", "--key", new_key, *cluster.directory.glob("host*.credential"))
    cluster.reload(*cluster.hosts)
    cluster.stations.start(*down)
    time.sleep(3)
    machine.run("keys", "renew", "--key", new_key, *cluster.directory.glob("station*.credential"))
    cluster.stations.signal(signal.SIGHUP, *cluster.stations.names)
    time.sleep(3)
    cluster.restart(*cluster.hosts)
    demand(client.is_served(15), f"the session does not reopen, and the stations are {cluster.stations.states()}")


@case("H1204", seconds=35)
def down_while_the_key_is_added():
    replace_the_key(down=["farm/2"])


@case("H1204")
def control():
    replace_the_key(down=[])

"""An app that `deploy` has confirmed stays until it is removed, and stays removed."""

import json
import time

from harness import Cluster, apps, case, demand, wait_for
from harness.outcomes import wait


def copies(cluster):
    return sum(app["copies"] for app in json.loads(cluster.attempt("deploy", "--list", "--json").output or "[]"))


@case("O452", seconds=45)
def through_the_loss_of_every_disk_in_turn():
    cluster = Cluster(4, keys='keep_unused_bundles = "1s"')
    app = wait_for(lambda: (done := cluster.attempt("deploy", apps.echo())).status == 0 and done.output.split()[-1], "a deploy")
    for hosts in [(0, 1), (2, 3)]:
        cluster.restart(*hosts, emptied=True)
        demand(wait(lambda: copies(cluster) == 4, 60, 0.5), "the lost copies were not replaced")
    wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "the stations to answer")
    created = cluster.attempt("session", "create", "job", "--app", app)
    demand(created.status == 0, f"the app is gone: {created.text}")

    cluster.kill(3)
    wait_for(lambda: cluster.operate("deploy", "--remove", app) and copies(cluster) == 0, "the removal")
    cluster.start(3)
    time.sleep(7)
    demand(copies(cluster) <= 1, "a host that missed the removal has brought the app back")

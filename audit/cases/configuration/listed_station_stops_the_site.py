"""Sessions are served while the configuration changes, and while one station is down. Here `apply` lists a third station that
is not running yet, beside two that are well."""

import time

from harness import Cluster, apps, case, changes, demand, machine, say


def list_a_third(is_running):
    cluster = Cluster()
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    machine.run("keys", "station", "farm/3", "--key", cluster.key, "--out", stations.file("farm/3", "credential"))
    stations.install("farm/3")
    if is_running:
        stations.start("farm/3")
    changes.edit(cluster.file, '"farm/2"', '"farm/2", "farm/3"')
    applied = cluster.attempt("cluster", "apply")
    say(applied.status, applied.text)
    time.sleep(2)
    demand(
        client.is_served(10),
        f"nothing is served, with stations {stations.states()}. It waits for {cluster.show(session).get('waits_for')}",
    )


@case("H1411", seconds=25)
def before_it_runs():
    list_a_third(is_running=False)


@case("H1411")
def control():
    list_a_third(is_running=True)

"""Sessions are served throughout `add-stations`, and one dead station causes no refusal. Here a site with one gets two more,
and one of them is killed after it has answered the command, and before the other is started."""

import time

from harness import Cluster, apps, case, demand, say, wait_for


def add_stations(is_killed_early):
    cluster = Cluster(stations=1)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    client.stream(20, b"hello")
    began, adding = time.time(), cluster.operate_in_background("cluster", "add-stations", "--stations", 3, "--wait", "30s")
    wait_for(stations.file("farm/3", "credential").exists, "the credentials")
    stations.install("farm/2", "farm/3")
    stations.start("farm/3")
    # The technician walks to the other machine.
    time.sleep(10)
    if is_killed_early:
        stations.kill("farm/3")
    stations.start("farm/2")
    say("add-stations exited with", adding.wait())
    time.sleep(3)
    if not is_killed_early:
        stations.kill("farm/3")
    time.sleep(3)
    demand(
        client.is_served(5) and not client.refusals(began),
        f"one station was killed, and the session waits for {cluster.show(session).get('waits_for')}: {client}",
    )


@case("T1225", seconds=35)
def before_they_are_listed():
    add_stations(is_killed_early=True)


@case("T1225", seconds=30)
def control():
    add_stations(is_killed_early=False)

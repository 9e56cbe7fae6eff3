"""Sessions are served throughout `add-stations`, and one dead station causes no refusal. Here a site with one gets two more,
and one of them is killed after it has answered the command, and before the other is started."""

import time

from harness import Cluster, apps, case, demand, say, wait_for
from harness.before_stations import must_have_its_note, upgraded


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


@case("T1225", seconds=40)
def one_of_a_sites_first_two():
    """Such a site serves nothing until it has both. So the command must fail and name that station, and a repeat must work."""
    cluster, _, client, _ = upgraded()
    stations, command = cluster.stations, ("cluster", "add-stations", "--disks-are-current")
    adding = cluster.operate_in_background(*command, "--wait", "15s")
    wait_for(stations.file("farm/2", "credential").exists, "the credentials")
    stations.install("farm/1", "farm/2")
    stations.start("farm/2")
    time.sleep(10)
    stations.kill("farm/2")
    said_before = len(cluster.log("operator"))
    stations.start("farm/1")
    status, said = adding.wait(), cluster.log("operator")[said_before:]
    demand("farm/2" in said if status else client.is_served(5), f"the site serves nothing after status {status}: {said}")
    stations.start("farm/2")
    cluster.operate(*command)
    must_have_its_note(client)


@case("T1225", seconds=30)
def control():
    add_stations(is_killed_early=False)

"""A site's first stations have not seen its whole life, and a restart on the same disk does not change that."""

import time

from harness import apps, case, demand, need, wait
from harness.before_stations import must_have_its_note, upgraded


def add_stations_beside_a_silent_crew(restarts):
    cluster, session, client, crew = upgraded(7)
    need(len(crew) == 3, f"the crew is {crew}")
    cluster.freeze(*crew)
    cluster.stations.add("farm/1", "farm/2", is_confirmed=False)
    time.sleep(2)
    if restarts:
        cluster.stations.kill("farm/1")
        cluster.stations.start("farm/1")
        time.sleep(2)

    created = cluster.attempt("session", "create", "job", "--app", apps.notes())
    cluster.thaw(*crew)
    wait(lambda: len(cluster.members(session)) >= 3, 15, 0.3)
    namesakes = [each["state"] for each in cluster.sessions() if each["name"] == "job"]
    demand(len(namesakes) == 1, f"two sessions have one name, and are {namesakes}: {created.text}")
    cluster.operate("cluster", "add-stations", "--disks-are-current")
    must_have_its_note(client)


@case("O1224", seconds=45)
def on_its_own_disk():
    add_stations_beside_a_silent_crew(restarts=True)


@case("O1224", seconds=45)
def control():
    add_stations_beside_a_silent_crew(restarts=False)

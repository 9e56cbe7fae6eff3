"""A crew is recovered out of range, on an operator's word that its disks are current. Later it is frozen, and closed by force.
The site loses power. One station returns on an old disk, and the other on an empty one.

The word was given before the close and before that loss, so the crew must wait for another when it wakes."""

import json
import re
import shutil

from harness import Cluster, apps, case, demand, need, say, sky_of, wait, wait_for

CREW, OVERHEAD, SETS_S = (0, 1, 2), 3, 30
FLAG = "--disks-are-current"


def wake_after_the_close(needs_a_word):
    cluster = Cluster(4, sky_of([(-10, SETS_S)] * 3 + [(-10, 100_000)]))
    cluster.operate("host", "drain", OVERHEAD)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("before the close"))
    client.leave()
    wait_for(lambda: cluster.state(session) == "out-of-range", "the crew to set", every=0.3)
    cluster.stations.back_up()
    shutil.rmtree(cluster.stations.file("farm/2", "backup"))
    asks = lambda: FLAG in (cluster.show(session).get("waits_for") or "")

    cluster.kill(*CREW)
    if needs_a_word:
        cluster.stations.restart("farm/2", emptied=True)
    cluster.start(*CREW)
    command = None
    if needs_a_word:
        wait_for(asks, "the recovery to need an operator", every=0.2)
        command = cluster.operate_in_background("cluster", "add-stations", FLAG)
    is_confirmed = lambda host: re.search(r"CrewChanged.*confirmed: (Term\()?[1-9]", cluster.log(host))
    wait_for(lambda: all(map(is_confirmed, CREW)), "the stations to confirm the crew", every=0.2)
    if command:
        # It would wait 30 s for a host in range to take the session over.
        command.kill()
        command.wait()

    cluster.freeze(*CREW)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    cluster.kill(OVERHEAD)
    cluster.stations.forget()
    cluster.start(OVERHEAD)
    cluster.thaw(*CREW)
    cluster.operate("host", "drain", OVERHEAD, "--undo")
    wait_for(lambda: cluster.show(session).get("source") == OVERHEAD, "the session to move into range", every=0.3)
    client.come_back()
    client.send(apps.note("after the close"))
    is_served = lambda: client.acknowledged == client.offered
    wait_for(lambda: is_served() or asks(), "service, or a question for the operator", every=0.2)
    wait(is_served, 5)
    say(cluster.state(session), client)
    demand(not is_served(), f"the closed session serves again, on a word from before its close: {client}")


@case("R3300", seconds=45)
def after_a_recovery_on_an_operators_word():
    wake_after_the_close(needs_a_word=True)


@case("R3300", seconds=50)
def control():
    wake_after_the_close(needs_a_word=False)

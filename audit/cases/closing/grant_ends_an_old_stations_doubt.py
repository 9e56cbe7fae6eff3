"""A crew is recovered while it is out of range, and is then frozen and closed by force. One station returns on an old disk, and
the other on an empty one. The stations know that a record is lost, so the crew must wait for an operator when it wakes."""

import json
import re
import shutil

from harness import Cluster, apps, case, demand, need, say, sky_of, wait_for

CREW, OVERHEAD, SETS_S = (0, 1, 2), 3, 30


def wake_after_the_close(is_recovered):
    cluster = Cluster(4, sky_of([(-10, SETS_S)] * 3 + [(-10, 100_000)]))
    cluster.operate("host", "drain", OVERHEAD)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("before the close"))
    client.leave()
    wait_for(lambda: cluster.state(session) == "out-of-range", "the crew to set", every=0.3)
    cluster.stations.back_up()
    shutil.rmtree(cluster.stations.file("farm/2", "backup"))
    if is_recovered:
        cluster.restart(*CREW)
        is_confirmed = lambda host: re.search(r"CrewChanged.*confirmed: (Term\()?[1-9]", cluster.log(host))
        wait_for(lambda: all(map(is_confirmed, CREW)), "the stations to confirm the crew", every=0.2)

    cluster.freeze(*CREW)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    cluster.stations.forget()
    cluster.thaw(*CREW)
    cluster.operate("host", "drain", OVERHEAD, "--undo")
    wait_for(lambda: cluster.show(session).get("source") == OVERHEAD, "the session to move into range", every=0.3)
    client.come_back()
    is_served = client.is_served(12, apps.note("after the close"))
    say(cluster.state(session), client)
    demand(not is_served, f"the closed session serves again with no operator's word: {client}")


@case("R2901", seconds=45)
def after_a_recovery_out_of_range():
    wake_after_the_close(is_recovered=True)


@case("R2901", seconds=55)
def control():
    wake_after_the_close(is_recovered=False)

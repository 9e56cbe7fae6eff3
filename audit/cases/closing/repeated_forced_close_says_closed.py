"""`close --force` exits with 1 if it missed a majority of the crew, also when it is repeated as a failed one advises."""

import time

from harness import Cluster, apps, case, demand, need, say, wait, wait_for


def close(cluster, session):
    closed = cluster.attempt("session", "close", "--force", session)
    say("close --force:", closed.status, closed.text)
    return closed


def once_the_station_is_back(fails_first):
    """No disk is harmed. Two of the crew are frozen, and one station is down during the first attempt."""
    cluster = Cluster(4)
    session = cluster.create("job", apps.notes())
    headset = cluster.client(session, terminal="farm/1")
    headset.must_be_answered(apps.note("first"))
    cluster.wait_until_whole(session)
    frozen = [headset.source, next(host for host in cluster.members(session) if host != headset.source)]
    cluster.freeze(*frozen)
    if fails_first:
        cluster.stations.kill("farm/2")
        need(close(cluster, session).status, "the first close succeeded")
        cluster.stations.start("farm/2")
        wait_for(lambda: cluster.stations.states().get("farm/2") == "up", "the station")
    closed = close(cluster, session)
    headset.send(*[apps.note("after")] * 5)
    time.sleep(0.3)
    cluster.thaw(*frozen)
    wait(lambda: headset.acknowledged > 1 or headset.ending, 8)
    time.sleep(3)
    say(headset, cluster.state(session))
    demand(headset.acknowledged == 1, f"inputs were acknowledged after: {closed.text}")
    demand(closed.status, f"it missed a majority of the crew, and exited with 0: {closed.text}")


@case("O1100", seconds=50)
def after_a_station_was_down():
    once_the_station_is_back(fails_first=True)


@case("O1100", seconds=50)
def control_with_both_stations():
    once_the_station_is_back(fails_first=False)

"""`session resume --accept-loss` fails because a station is silent. Only that station knows that an input is missing."""

import shutil
import time

from harness import Cluster, apps, case, demand, need, wait_for


def roll_back_and(resume):
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    token = cluster.token(session, 1)
    client.must_be_answered(apps.note("first"))
    time.sleep(1.5)
    cluster.stations.kill("farm/2")
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "old")
    cluster.thaw(*cluster.hosts)
    client.must_be_answered(apps.note("second"))
    client.leave()
    cluster.kill(*cluster.hosts, "t0")
    cluster.stations.kill("farm/1")
    shutil.rmtree(cluster.directory / "data")
    (cluster.directory / "old").rename(cluster.directory / "data")
    cluster.start(*cluster.hosts, "t0")
    cluster.stations.start("farm/2")
    wait_for(lambda: "station farm/1" in (cluster.show(session).get("waits_for") or ""), "the wait for the station", 0.2)
    if resume:
        need(cluster.attempt("session", "resume", session, "--accept-loss", "--wait", "3s").status, "the command succeeded")
    time.sleep(3)
    cluster.stations.start("farm/1")
    newcomer = cluster.client(session, 1, token=token)
    demand(not newcomer.is_served(5), "it serves without an acknowledged input, although no `resume` has succeeded")


@case("O200", seconds=20)
def control():
    roll_back_and(resume=False)


@case("O200", seconds=20)
def when_the_station_returns():
    roll_back_and(resume=True)

"""Two processes have one station's credential, and one of them has noted what the other never heard of."""

import shutil
import time

from harness import Cluster, apps, case, demand, wait


def start_twin(cluster):
    """On the backup of the first station's disk."""
    stations = cluster.stations
    words = ["--directory", stations.file("farm/1", "backup"), "--listen", f"{cluster.ground_ip}:0"]
    cluster.spawn("twin", "station", stations.file("farm/1", "credential"), "--cluster", cluster.file, *words)


@case("O162", seconds=20)
def a_rollback_is_refused_although_only_one_of_them_can_tell():
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    cluster.freeze(*cluster.hosts)
    cluster.stations.back_up()
    cluster.stations.kill("farm/2")
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)
    client.must_be_served(apps.note("after the backup"))
    client.leave()

    cluster.kill(*cluster.hosts)
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(cluster.directory / "backup", cluster.directory / "data")
    start_twin(cluster)
    cluster.stations.start("farm/2")
    cluster.start(*cluster.hosts)
    is_refused = lambda: "went on beyond" in (cluster.show(session).get("waits_for") or "")
    demand(wait(is_refused, 20, 0.2), f"the rollback went unseen: {cluster.show(session)}")
    cluster.stations.kill("farm/1")
    time.sleep(4)
    demand(wait(is_refused, 5, 0.2), f"the process that knows less has granted the rollback: {cluster.show(session)}")


@case("O162", seconds=20)
def sessions_are_served_and_a_recovery_waits_until_one_is_stopped():
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    cluster.stations.back_up()
    start_twin(cluster)
    expected = {"farm/1": "duplicated", "farm/2": "up"}
    demand(wait(lambda: cluster.stations.states() == expected, 20, 0.2), "`status` does not show it")
    demand(client.is_served(5), f"a second process stops the service: {client}")

    cluster.kill(*cluster.hosts)
    cluster.start(*cluster.hosts)
    demand(not client.is_served(5), "one of the two processes has granted a recovery")
    cluster.kill("twin")
    demand(client.is_served(15), f"the session does not reopen: {cluster.show(session).get('waits_for')}")
    demand(wait(lambda: set(cluster.stations.states().values()) == {"up"}, 10, 0.2), "`status` still shows it")

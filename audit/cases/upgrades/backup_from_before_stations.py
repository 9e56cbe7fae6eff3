"""Every host is restored from a backup that was made before the site had stations, as one from before an upgrade is.

The hosts' configuration goes back too. Both stations are up and know better.
"""

import shutil
import time

from harness import apps, case, changes, demand, wait, wait_for
from harness.before_stations import must_open, upgraded


def roll_back(closes):
    cluster, session, client, _ = upgraded()
    cluster.terminal_file = cluster.directory / "etc-0/cluster.toml"
    token = cluster.token(session, 1)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "old")
    cluster.thaw(*cluster.hosts)
    changes.other_operator(cluster, "old-operator")
    must_open(cluster, client)
    client.must_be_answered(apps.note("second"))
    # Every source notes at every station each second.
    time.sleep(2.5)
    if closes:
        cluster.operate("session", "close", session)
    client.leave()
    cluster.kill(*cluster.hosts, "t0")
    shutil.rmtree(cluster.directory / "data")
    (cluster.directory / "old").rename(cluster.directory / "data")
    cluster.start(*cluster.hosts, "t0")
    wait_for(lambda: cluster.state(session) in ("unconfirmed", "disputed"), "the crew to re-form", 0.2)
    time.sleep(3)
    return cluster, session, cluster.client(session, 1, token=token)


@case("O202", seconds=25)
def is_seeded():
    cluster, _, newcomer = roll_back(closes=False)
    cluster.attempt("cluster", "add-stations", "--disks-are-current")
    demand(not newcomer.is_served(5), "it serves without an input that both stations noted, although no loss was accepted")


@case("O202", seconds=25)
def is_resumed_after_its_close():
    cluster, session, newcomer = roll_back(closes=True)
    cluster.attempt("session", "resume", session, "--accept-loss", "--wait", "5s")
    demand(not newcomer.is_served(5), "a closed session serves again, although both stations have its close")
    cluster.operate("cluster", "apply")
    wait_for(lambda: "has been closed" in (cluster.show(session).get("waits_for") or ""), "the crew to hear of the close", 0.2)


def as_old_operator(cluster, *words):
    return cluster.attempt(*words, file=cluster.directory / "old-operator/cluster.toml")


@case("O202", seconds=25)
def is_resumed_after_its_close_with_a_cluster_file_as_old():
    cluster, session, newcomer = roll_back(closes=True)
    resumed = as_old_operator(cluster, "session", "resume", session, "--accept-loss", "--wait", "5s")
    demand(not newcomer.is_served(5), "a closed session serves again, although both stations have its close")
    demand("has been closed" in resumed.text, resumed.text)


@case("O202", seconds=25)
def is_shown_as_behind_to_an_operator_with_a_cluster_file_as_old():
    cluster, session, _ = roll_back(closes=False)
    risks = lambda: as_old_operator(cluster, "session", "resume", session).text
    demand(wait(lambda: "as noted at" in risks(), 10, 0.5), f"the stations were not asked: {risks()}")

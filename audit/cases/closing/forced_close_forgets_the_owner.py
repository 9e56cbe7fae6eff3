"""Of a session's restored copies only one runs, whichever hosts are out of reach. Nothing untrue is asserted."""

import json
import time

from harness import Cluster, apps, case, changes, demand, need, say, wait_for

FIRST, SECOND = (0, 1, 2), ("0.1", "1.1", "2.1")


def restore_in(cluster, cell, name, save):
    """Drains the other cell, only to choose where the copy goes."""
    for host in cluster.hosts:
        cluster.operate("host", "drain", host, "--undo")
        cluster.attempt("host", "drain", f"{host}.{1 - cell}", "--wait", "0s")
    restored = json.loads(cluster.operate("session", "restore", name, "--from", save, "--json"))
    need(restored["cell"] == cell, f"{name} is in the wrong cell")
    for host in cluster.hosts:
        cluster.operate("host", "drain", host, "--undo")
    return cluster.client(restored["id"])


def suspended_and_saved():
    cluster = Cluster()
    changes.add_cell(cluster)
    earlier = cluster.directory / "earlier"
    _, client = cluster.serve("original", apps.probe(), "--cell", 0)
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state("original") == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "save", "original", "--out", earlier)
    return cluster, earlier


def close_without_a_source(cluster):
    cluster.kill(*FIRST)
    cluster.start(0, 1)
    say(cluster.operate("session", "close", "original", "--force"))
    cluster.start(2)


@case("O39", seconds=30)
def closed_without_a_source():
    cluster, earlier = suspended_and_saved()
    later = cluster.directory / "later"
    restore_in(cluster, 0, "first", earlier).must_be_served()
    cluster.operate("session", "close", "first", "--save", later)
    close_without_a_source(cluster)
    wait_for(lambda: not cluster.sessions(), "both to be deleted", every=0.3)

    second = restore_in(cluster, 1, "second", earlier)
    second.must_be_served()
    cluster.freeze(*SECOND)
    done = cluster.attempt("session", "restore", "third", "--from", later)
    say(done.text)
    cluster.thaw(*SECOND)
    if done.status == 0:
        served = second.is_served(10), cluster.client("third").is_served(10)
        say(cluster.operate("session", "list"))
        demand(not all(served), "two copies of one state serve")


@case("O39", seconds=30)
def the_owner_is_lost_for_a_while():
    cluster, earlier = suspended_and_saved()
    first = restore_in(cluster, 1, "first", earlier)
    first.must_be_served()
    close_without_a_source(cluster)
    cluster.kill(*SECOND)
    for host in SECOND[1:]:
        cluster.data(host).rename(cluster.directory / f"aside-{host}")
    cluster.start(*SECOND)
    wait_for(lambda: cluster.state("first") == "lost", "the loss", every=0.2)

    done = cluster.attempt("session", "restore", "second", "--from", earlier)
    demand(done.status != 0, "a second copy was started, and the first runs again if its disks return")
    need("--original-will-never-run" in done.text, done.text)
    cluster.operate("session", "close", "first", "--force")
    cluster.operate("session", "restore", "second", "--from", earlier)


@case("O79", seconds=30)
def restored_while_the_closed_original_awaits_a_host():
    """The original owes outputs to a client that is away, and one of its disks is destroyed in a power cut."""
    cluster = Cluster()
    changes.add_cell(cluster)
    saved = cluster.directory / "saved"
    original, client = cluster.serve("original", apps.probe(), "--cell", 0)
    away = cluster.client(original, 1)
    away.must_be_served()
    away.leave()
    client.must_be_served(apps.broadcast(5, 100))
    cluster.operate("session", "close", "original", "--save", saved)
    time.sleep(1)
    cluster.kill(*FIRST)
    cluster.empty(2)
    cluster.start(0, 1)
    need(cluster.state(original) == "closed", "the original did not outlast the power cut")
    restored = cluster.operate("session", "restore", "first", "--from", saved, "--json", "--original-will-never-run")
    first = cluster.client(json.loads(restored)["id"])
    first.must_be_served()
    cluster.start(2)
    wait_for(lambda: not cluster.show(original).get("holders"), "the deletion", every=0.5)

    cluster.freeze(*SECOND)
    done = cluster.attempt("session", "restore", "second", "--from", saved)
    say(done.text)
    cluster.thaw(*SECOND)
    demand(done.status or not (first.is_served(10) and cluster.client("second").is_served(10)), "two copies of one state serve")

"""What any release stored opens whole: on hosts, for the clients and the service that saw it, and in saves.

harness/releases.py describes the sessions.
"""

import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import Cluster, apps, case, demand, machine, need, wait, wait_for
from harness.clients import Client
from harness.histories import wait_for_an_operator
from harness.releases import ARCHIVES, RejectingService, install

# The first client's inputs less the app's count: inputs that failed, less other clients' and second lines.
UNCOUNTED = {"effects": 0, "command": -1, "javascript": 0, "restored": -2, "suspended": 3}


def unpacked(version: int) -> tuple[Path, dict[str, Any]]:
    directory = machine.new_directory("release")
    shutil.unpack_archive(ARCHIVES / f"version-{version}.tar.xz", directory)
    return directory, json.loads((directory / "seen.json").read_text())


def service_as_it_was(cluster: Cluster, seen: dict[str, Any]) -> RejectingService:
    need(machine.has_namespace("net"), "the service needs the address that the bundles name")
    cluster.ground_ip = seen["service"]["ip"]
    service = RejectingService(cluster)
    account = service.accounts[seen["ids"]["effects"]]
    account.answers = dict.fromkeys(seen["service"]["keys"], b"")
    account.digest, account.term = seen["service"]["digest"], seen["service"]["term"]
    return service


def count_of(client: Client) -> int:
    """How many inputs the app has counted, with one more."""
    receipts = lambda: [each for each in client.outputs() if len(each) == 8 or each.endswith(b"?\n")]
    client.must_be_served(b"?\n")
    return int.from_bytes(wait_for(receipts, "a receipt")[-1][:8], "little")


def start_new_stations(cluster: Cluster, adding: subprocess.Popen[bytes]) -> None:
    wait_for(cluster.stations.file("farm/2", "credential").exists, "the stations' credentials")
    cluster.stations.install("farm/1", "farm/2")
    cluster.stations.start("farm/1", "farm/2")
    demand(adding.wait() == 0, "the stations were not added")


def check_hosts(version: int) -> None:
    had_stations = version >= 4
    cluster, (old, seen) = Cluster(4, start=False, stations=2 if had_stations else 0), unpacked(version)
    service = service_as_it_was(cluster, seen)
    install(cluster, old)
    cluster.start(*cluster.hosts, "t0")
    marked = {int(mark.stem.rpartition("-v")[2]) for mark in cluster.directory.glob("data/*/*/*.owner")}
    demand(min(marked) > version, "the earlier release would take these directories for its own")

    clients = {}
    for name, number, acknowledged, outputs, digest in seen["clients"]:
        token = wait_for(lambda: cluster.attempt("token", name, "--client", number).output, f"a token for {name}")
        client = clients[name, number] = cluster.client(name, number, token=token, is_away=True)
        client.served, client.acknowledged, client.offered = True, acknowledged, acknowledged
        client.latest = client.confirmed = (outputs, digest)
        client.come_back()
    names = {name for name, _ in clients}
    if not had_stations:
        for name in names:
            wait_for_an_operator(cluster, name)
        start_new_stations(cluster, cluster.operate_in_background("cluster", "add-stations", "--disks-are-current"))
    demand({each["id"] for each in cluster.sessions()} == {seen["ids"][name] for name in names}, "the sessions have changed")
    demand(wait(lambda: cluster.state("suspended") == "suspended", 60, 0.2), f"it is {cluster.state('suspended')}")
    cluster.operate("session", "resume", "suspended")
    for name in names:
        count, client = count_of(clients[name, 0]), clients[name, 0]
        demand(count + UNCOUNTED[name] == client.acknowledged, f"{name} has counted {count} inputs: {client}")
    away = clients["effects", 1]
    demand(wait(lambda: apps.answered_effects(away) == [5, 6, 7, 8], 30), f"answers to {apps.answered_effects(away)}: {away}")
    demand(away.outputs()[:3] == [bytes(5)] * 3, "the client that was away lacks outputs")
    demand(service.applied(seen["ids"]["effects"]) == 5, "the service lacks effects")
    # Every source notes at every station each second.
    time.sleep(2.5)
    cluster.operate("session", "close", "restored", "--discard-unsaved")
    restored = cluster.attempt("session", "restore", "again", "--from", old / "saves/closed")
    demand(restored.status == 0, f"the tombstones do not show that the original is closed: {restored.text}")
    cluster.wait_until_whole("command")
    cluster.restart(*cluster.hosts)
    demand(clients["command", 0].is_served(60, b"\n"), "the converted directories do not survive a restart")


def check_saves(version: int) -> None:
    cluster, (old, seen) = Cluster(start=False), unpacked(version)
    service = service_as_it_was(cluster, seen)
    cluster.start(*cluster.hosts, "t0")
    contents = lambda: {path: path.read_bytes() for path in old.glob("saves/*/*")}
    before = contents()
    for name, _, acknowledged, *_ in (each for each in seen["clients"] if each[1] == 0):
        replayed = machine.attempt("replay", old / "saves" / name)
        demand(replayed.status == 0, f"{name} does not replay: {replayed.text}")
        flags = ["--original-will-never-run", "--accept-doubtful-effects"]
        cluster.operate("session", "restore", name, "--from", old / "saves" / name, *flags)
        count = count_of(cluster.client(name))
        demand(count + UNCOUNTED[name] == acknowledged + 1, f"{name} has counted {count} inputs of {acknowledged + 1}")
    demand(wait(lambda: service.applied(seen["ids"]["effects"]) == 5, 30), "the unanswered effects are not sent under their keys")
    demand(contents() == before, "reading a save has changed it")
    cluster.operate("session", "save", "command", "--out", cluster.directory / "save")
    summary = (cluster.directory / "save/session.summary").read_bytes()
    demand(int.from_bytes(summary[40:44], "little") > version, "the earlier release would take a new save for its own")


@case("R240", seconds=30)
def hosts_of_version_1() -> None:
    check_hosts(1)


@case("R240", seconds=30)
def saves_of_version_1() -> None:
    check_saves(1)


@case("R240", seconds=30)
def hosts_of_version_2() -> None:
    check_hosts(2)


@case("R240", seconds=30)
def saves_of_version_2() -> None:
    check_saves(2)


@case("R240", seconds=30, cores=2)
def hosts_of_version_3() -> None:
    check_hosts(3)


@case("R240", seconds=30, cores=2)
def saves_of_version_3() -> None:
    check_saves(3)


@case("R240", seconds=30)
def hosts_of_version_4() -> None:
    check_hosts(4)


@case("R240", seconds=30)
def saves_of_version_4() -> None:
    check_saves(4)


@case("R240", seconds=30, cores=2)
def hosts_of_version_5() -> None:
    check_hosts(5)


@case("R240", seconds=30, cores=2)
def saves_of_version_5() -> None:
    check_saves(5)

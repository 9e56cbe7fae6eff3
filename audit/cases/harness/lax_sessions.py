"""Saves and disks of sessions that rely on what the release bf8c219 allowed. To have it write them, from the project's root:

    STATITE=<its binary> PYTHONPATH=audit:audit/cases python3 -m harness.lax_sessions

Each command has counted five lines. Each other session has two effects that its service has answered, and three that it has not.
"""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from . import apps, machine
from .clients import Client
from .cluster import Cluster
from .outcomes import wait_for
from .releases import ARCHIVES, install, pack, recording
from .service import Service

ARCHIVE = ARCHIVES / "lax-sessions.tar.xz"
DIRECTORIES = ARCHIVES / "lax-directories.tar.xz"
PROGRAM = """#include <poll.h>
#include <stdio.h>
int main(void) {
    static char line[256];
    for (int count = 1; fgets(line, sizeof line, stdin); count++) {
        ANSWER
    }
}"""
PLAIN = 'printf("%d\\n", count); fflush(stdout);'
COMMANDS = {
    "plain": PLAIN,
    "polls": "struct pollfd out = {1, POLLIN | POLLOUT}; if (poll(&out, 1, -1) < 0) return 1; " + PLAIN,
    "closes": 'FILE *out = fdopen(1, "w"); fprintf(out, "%d\\n", count); fclose(out);',
}
PATHS = {"slash": "/farms/7", "brackets": "/farms[7]", "percent": "/100%"}


def counts(client: Client) -> list[int]:
    return [int(word) for word in b"".join(client.outputs()).split()]


def unpacked(archive: Path = ARCHIVE) -> tuple[Path, dict[str, Any]]:
    """The archive's contents, and what the service and the client had seen of each session."""
    directory = machine.new_directory("release")
    shutil.unpack_archive(archive, directory)
    return directory, json.loads((directory / "seen.json").read_text())


def restore(cluster: Cluster, save: Path) -> Client:
    cluster.operate("session", "restore", "job", "--from", save, "--original-will-never-run", "--accept-doubtful-effects")
    return cluster.client("job")


def restart(cluster: Cluster, directories: Path, seen: dict[str, Any]) -> Client:
    """Upgrades by the changelog's steps. `cluster` has no stations, and has not been started."""
    install(cluster, directories)
    cluster.start(*cluster.hosts, "t0")
    cluster.attempt("cluster", "add-stations", "--disks-are-current", "--wait", "0s")
    cluster.stations.add("farm/1", "farm/2")
    client = cluster.client(seen["id"], is_away=True)
    client.resume_from(seen["acknowledged"], seen["latest"])
    return client


def seen_by(session: str, client: Client) -> dict[str, Any]:
    return {"id": session, "acknowledged": client.acknowledged, "latest": client.latest}


def count_lines(cluster: Cluster, name: str) -> dict[str, Any]:
    session, client = cluster.serve(name, apps.command(PROGRAM.replace("ANSWER", COMMANDS[name])))
    client.must_be_served(*[b"line\n"] * 5)
    wait_for(lambda: counts(client) == [1, 2, 3, 4, 5], "the command's answers")
    return seen_by(session, client)


def leave_effects_unanswered(cluster: Cluster, service: Service, name: str) -> dict[str, Any]:
    service.available = True
    session, client = cluster.serve(name, apps.probe(service.url + PATHS[name]))
    client.must_be_served(b"E", b"E")
    wait_for(lambda: apps.answered_effects(client) == [1, 2] and service.applied(session) == 2, "the first answers")
    service.available = False
    client.must_be_served(b"E", b"E", b"E")
    client.leave()
    account = service.accounts[session]
    return seen_by(session, client) | {"ip": cluster.ground_ip, "keys": list(account.answers), "digest": account.digest}


def write() -> None:
    cluster = Cluster()
    service, saves = Service(cluster, keeps_position=True), machine.new_directory("saves")
    seen = {}
    for name in COMMANDS | PATHS:
        if name in COMMANDS:
            count_lines(cluster, name)
        else:
            seen[name] = leave_effects_unanswered(cluster, service, name)
        cluster.operate("session", "save", name, "--out", saves / name)
    (saves / "seen.json").write_text(json.dumps(seen, indent=1))
    subprocess.run(["tar", "-I", "xz -9e", "-cf", ARCHIVE, "--sort=name", "--numeric-owner", "-C", saves, "."], check=True)


def write_directories() -> None:
    data, seen = machine.new_directory("data"), {}
    for name in COMMANDS | PATHS:
        cluster = Cluster()
        if name in COMMANDS:
            seen[name] = count_lines(cluster, name)
        else:
            seen[name] = leave_effects_unanswered(cluster, Service(cluster, keeps_position=True), name)
        cluster.kill(*cluster.processes)
        shutil.move(cluster.directory / "data", data / name)
    (data / "seen.json").write_text(json.dumps(seen, indent=1))
    pack(data, DIRECTORIES)


if __name__ == "__main__":
    with recording():
        write()
        write_directories()

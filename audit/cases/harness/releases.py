"""Has a release write the directories and saves on which the migration is tested. From the project's root:

    STATITE=<its binary> PYTHONPATH=audit:audit/cases python3 -m harness.releases <its version> [--javascript]

Every session goes through a power cut, and through a drain of host 0 that leaves tombstones and bases. It takes enough turns
after that for its log to hold a digest of the membrane's header. Then it is saved, and the hosts are killed.

| Session | Has |
|---|---|
| effects | Answered, rejected and unanswered effects, a failed input, an upgrade, and a client that is away and is owed outputs |
| suspended | A suspension |
| closed, restored | The tombstones of a close, and a session that was restored from it |
| command | A WASI command that counts lines, is given two at once, and writes more than a turn can send |
| javascript | An input that is still unfinished |
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import apps, machine
from .clients import Client
from .cluster import Cluster
from .outcomes import wait_for
from .service import Service

ARCHIVES = machine.PROJECT / "crates/migrate/tests/releases"
REJECTIONS = {2: (404, b"no such part"), 3: (500, b"x" * 70_000), 6: (400, b"no")}

COMMAND = """#include <unistd.h>
int main(void) {
    static char input[256], zeros[60000];
    long long lines = 0;
    for (int length; (length = read(0, input, sizeof input)) > 0; write(1, &lines, 8)) {
        for (int at = 0; at < length; at++) lines += input[at] == '\\n';
        for (int left = input[0] == 'Z' ? 20 : 0; left; left--) write(1, zeros, sizeof zeros);
    }
}"""

JAVASCRIPT = """
let count = 0n;
export async function input(client, payload) {
  const answer = new Uint8Array(new BigUint64Array([++count]).buffer);
  if (payload[0] === 87) await new Promise((wake) => setTimeout(wake, 5));
  statite.send(client, answer);
  if (payload[0] === 70) await new Promise((wake) => setTimeout(wake, 1e9));
}"""


class RejectingService(Service):
    """It does not count the effects that it rejects, so its position fits only a ledger that knows of those."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, keeps_position=True)

    def apply(self, headers: Any, body: bytes) -> Any:
        rejection = REJECTIONS.get(int(headers["Statite-Effect"]))
        return (*rejection, {}) if rejection else super().apply(headers, body)


def settle(clients: dict[str, Client], *payloads: bytes) -> None:
    for client in clients.values():
        client.must_be_served(*payloads)


def run_sessions(cluster: Cluster, saves: Path, has_javascript: bool) -> dict[str, Any]:
    """Returns what the clients and the service have seen."""
    service = RejectingService(cluster)
    projects = {"effects": apps.probe(service.url), "command": apps.command(COMMAND)}
    projects |= {"suspended": apps.probe(), "closed": apps.probe()}
    if has_javascript:
        projects["javascript"] = apps.javascript()
        (projects["javascript"] / "src/main.js").write_text(JAVASCRIPT)
    cluster.start(0, 1, 2, "t0")
    ids, clients = {}, {}
    for name, project in projects.items():
        ids[name], clients[name] = cluster.serve(name, project)
    effects, away = clients["effects"], cluster.client(ids["effects"], 1)
    away.must_be_served(b"hello")
    settle(clients, b"W\n", b"F\n")
    effects.must_be_served(b"E", b"E", b"E", b"E", b"T", b".")
    wait_for(lambda: 4 in apps.answered_effects(away), "the answers")

    cluster.operate("session", "save", "closed", "--out", saves / "closed")
    cluster.operate("session", "close", "closed")
    del clients["closed"]
    ids["restored"] = json.loads(cluster.operate("session", "restore", "restored", "--from", saves / "closed", "--json"))["id"]
    clients["restored"] = cluster.client(ids["restored"])
    settle(clients, b".\n")
    cluster.wait_until_whole("restored")
    cluster.restart(0, 1, 2)
    cluster.start(3)
    settle(clients, b".\n")
    away.leave()
    suspended = clients.pop("suspended")
    suspended.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state("suspended") == "suspended", "the suspension")
    effects.must_be_served(apps.broadcast(3, 5))

    cluster.operate("host", "drain", 0)
    for name in [*clients, "suspended"]:
        wait_for(lambda: cluster.with_a_base(name) == [1, 2, 3], f"{name} to move")
    for name, client in clients.items():
        client.must_be_served(*[b".\n"] * (12_000 if name == "javascript" else 2500), b"W\n")
    clients["command"].must_be_served(b"two\nlines\n", b"Z\n")
    cluster.operate("session", "upgrade", "effects", "--app", apps.probe(service.url, "memory_mib = 7"))
    effects.must_be_served(b"E", b"E")
    wait_for(lambda: 6 in apps.answered_effects(effects), "the answers")
    service.available = False
    effects.must_be_served(b"E", b"E")
    time.sleep(2)
    for name in [*clients, "suspended"]:
        cluster.operate("session", "save", name, "--out", saves / name)

    everyone = [*clients.items(), ("suspended", suspended), ("effects", away)]
    account = service.accounts[ids["effects"]]
    return {
        "ids": ids,
        "clients": [[name, it.number, it.acknowledged, *it.latest] for name, it in everyone],
        "service": {"ip": cluster.ground_ip, "keys": list(account.answers), "digest": account.digest, "term": account.term},
    }


def write(version: str, has_javascript: bool) -> None:
    cluster = Cluster(4, start=False)
    data = cluster.directory / "data"
    seen = run_sessions(cluster, data / "saves", has_javascript)
    cluster.kill(*cluster.processes)
    for name in cluster.stations.names:
        cluster.stations.kill(name)
        shutil.copytree(cluster.stations.data(name), data / "stations" / name)
    (data / "seen.json").write_text(json.dumps(seen, indent=1))
    pack(data, ARCHIVES / f"version-{version}.tar.xz")


def pack(data: Path, archive: Path) -> None:
    for path in list(data.rglob("*")):
        if path.suffix == ".scrap" or (path.parent.name == "log" and path.suffix == ".log" and not any(path.read_bytes()[:8])):
            path.unlink()
    subprocess.run(["tar", "-I", "xz -9e", "-cf", archive, "--sort=name", "--numeric-owner", "-C", data, "."], check=True)


def keep_station_disks(cluster: Cluster, data: Path) -> None:
    """Stops the stations, and copies their directories to where `install` looks for them."""
    for name in cluster.stations.names:
        cluster.stations.kill(name)
        shutil.copytree(cluster.stations.data(name), data / "stations" / name)


def install(cluster: Cluster, old: Path) -> None:
    """Gives each host and station its directories from an archive, marked as this cluster's."""
    cluster.start(0)
    cluster.kill(0)
    authority = next(cluster.data(0).glob("log/*.owner")).name.split("-")[3]
    cluster.empty(0)

    def copy(source: Path, target: Path) -> None:
        shutil.copytree(source, target)
        for mark in list(target.rglob("*.owner")):
            mark.rename(mark.with_name(mark.name.replace(mark.stem.split("-")[3], authority)))

    for host in cluster.hosts:
        copy(old / str(host), cluster.data(host))
    for name in cluster.stations.names if (old / "stations").exists() else []:
        cluster.stations.kill(name)
        shutil.rmtree(cluster.stations.data(name))
        copy(old / "stations" / name, cluster.stations.data(name))
        cluster.stations.start(name)


@contextmanager
def recording() -> Iterator[None]:
    """Stands in for the runner of cases while a release writes its data."""
    home = Path(tempfile.mkdtemp())
    try:
        machine.enter(home)
        yield
    finally:
        for program in machine.programs:
            program.kill()
        shutil.rmtree(home, ignore_errors=True)


if __name__ == "__main__":
    with recording():
        write(sys.argv[1], "--javascript" in sys.argv)

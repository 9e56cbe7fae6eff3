"""A cluster that holds a session and has no stations, as after an upgrade from a release that served without them."""

import shutil
from pathlib import Path
from typing import NamedTuple

from . import apps, machine
from .clients import Client
from .cluster import Cluster
from .outcomes import demand, wait_for
from .releases import install

# These belong to the cluster that wrote them.
LEFT_OUT = shutil.ignore_patterns("configuration", "reserved-layout", "notices", "known-peers", "disk-ids", "names")


class Upgraded(NamedTuple):
    cluster: Cluster
    session: str
    client: Client
    crew: list[int]


def copy_disks(cluster: Cluster) -> Path:
    disks = machine.new_directory("disks")
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", disks, ignore=LEFT_OUT, dirs_exist_ok=True)
    cluster.thaw(*cluster.hosts)
    return disks


def upgraded(hosts: int = 3, *, has_old_disks: bool = False) -> Upgraded:
    """The session `job` has the note "kept". It ran in another cluster, since none runs without stations."""
    first = Cluster(hosts)
    session, seen = first.serve("job", apps.notes())
    seen.must_be_answered(apps.note("kept"))
    crew, disks = sorted(first.members(session)), copy_disks(first)
    if has_old_disks:
        seen.must_be_answered(apps.note("after the backup"))
    seen.leave()
    first.kill(*first.processes)
    first.stations.kill(*first.stations.names)

    cluster = Cluster(hosts, start=False, stations=0)
    install(cluster, disks)
    cluster.start(*cluster.hosts, "t0")
    wait_for(lambda: "has no station" in (cluster.show(session).get("waits_for") or ""), "the refusal to serve", 0.3)
    client = cluster.client(session, is_away=True)
    client.resume_from(seen.acknowledged, seen.latest)
    return Upgraded(cluster, session, client, crew)


def must_open(cluster: Cluster, client: Client, stations: tuple[str, str] = ("farm/1", "farm/2")) -> None:
    """One command adds the stations, and the session then has all its data."""
    adding = cluster.operate_in_background("cluster", "add-stations", "--disks-are-current")
    wait_for(cluster.stations.file(stations[1], "credential").exists, "the credentials")
    demand(not client.is_served(2), "the operator's word was taken in place of stations")
    cluster.stations.install(*stations)
    cluster.stations.start(*stations)
    demand(adding.wait() == 0, f"the command failed: {cluster.log('operator')}")
    must_have_its_note(client)


def must_have_its_note(client: Client) -> None:
    answer = client.answer_to(15, apps.read_note(1))
    demand(answer and apps.note_text(answer) == "kept", f"the session lacks its note: {client}")

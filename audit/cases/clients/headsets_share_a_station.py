"""Headsets that share a station's thread and connection are still authorised, noted and served one by one."""

import resource
import shutil
import time

from harness import Cluster, apps, case, demand, need, still_sky, wait
from harness.clients import Client


def headsets(cluster: Cluster, sessions: int, each: int) -> dict[tuple[str, int], Client]:
    ids = [cluster.create(f"notes-{index}", apps.notes(), "--site", "farm") for index in range(sessions)]
    clients = {(it, number): cluster.client(it, number, terminal="farm/1") for it in ids for number in range(each)}
    for client in clients.values():
        client.must_be_answered(b"hello")
    return clients


@case("stations", seconds=30, cores=2)
def each_has_its_own_session_as_others_come_and_go() -> None:
    cluster = Cluster()
    clients = headsets(cluster, 6, 9)
    for lap in range(6):
        for index, ((session, number), client) in enumerate(clients.items()):
            client.send(apps.note(f"{session} {number}"))
            if index % 3 == lap % 3:
                client.reconnect()
        if lap == 2:
            cluster.restart(next(iter(clients.values())).source)
    for (session, _), client in clients.items():
        text = apps.note_text(client.must_be_answered(apps.read_note(1)))
        demand(text.startswith(session), f"a client of {session} has read {text}")
    counts = {apps.note_count(client.must_be_answered(b"count")) for client in clients.values()}
    demand(counts == {6 * 9}, f"the sessions have {counts} notes")


@case("stations", seconds=30)
def each_is_shut_out_alone() -> None:
    cluster = Cluster(sky=still_sky(3, sites=("farm", "north")))
    clients = headsets(cluster, 1, 2)
    (session, _), (regular, revoked) = next(iter(clients)), clients.values()
    expiring = cluster.client(session, 2, token=cluster.token(session, 2, "--expires", "8s"), terminal="farm/1")
    expiring.must_be_served()
    cluster.operate("cluster", "revoke", "client", session, 1)
    elsewhere = cluster.client(cluster.create("far", apps.notes(), "--site", "north"), terminal="farm/1")
    time.sleep(10)
    for why, client in {"is revoked": revoked, "has expired": expiring, "is of another site": elsewhere}.items():
        demand(not client.is_served(2), f"a token that {why} is served")
        client.reconnect()
        client.ending = None
        demand(not client.is_served(2), f"a token that {why} is served once it has reconnected")
    demand(regular.is_served(5) and len(regular.record.of("open")) == 1, f"their neighbour has suffered: {regular}")


def rollback_is_refused(can_write: bool) -> None:
    """Only the station that passed the last acknowledgements on can know of them."""
    cluster = Cluster()
    clients = headsets(cluster, 4, 1)
    for session, _ in clients:
        cluster.wait_until_whole(session)
    cluster.stations.kill("farm/2")
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)
    if not can_write:
        resource.prlimit(cluster.stations.processes["farm/1"].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for client in clients.values():
        client.send(apps.note("after the backup"))
    wait(lambda: all(client.acknowledged == 2 for client in clients.values()), 5, 0.001)
    cluster.stations.kill("farm/1")
    cluster.kill(*cluster.hosts)
    for client in clients.values():
        client.leave()
    told = [session for (session, _), client in clients.items() if client.acknowledged == 2 or client.output_count == 2]
    need(told or not can_write, "nothing was acknowledged")
    shutil.rmtree(cluster.directory / "data")
    (cluster.directory / "backup").rename(cluster.directory / "data")
    cluster.stations.start(*cluster.stations.names)
    cluster.start(*cluster.hosts)

    def unseen() -> list[str]:
        return [it for it in told if "went on beyond" not in (cluster.show(it).get("waits_for") or "")]

    demand(wait(lambda: not unseen(), 30, 0.2), f"the rollback of {unseen()} went unseen")


@case("stations", seconds=20)
def each_is_noted_before_it_is_told() -> None:
    rollback_is_refused(can_write=True)


@case("stations", seconds=20)
def none_is_told_what_cannot_be_noted() -> None:
    rollback_is_refused(can_write=False)

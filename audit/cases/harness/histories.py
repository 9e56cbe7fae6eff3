"""A session of notes whose first hosts are backed up, and later carry on from those backups on an operator's word."""

import shutil
import time

from . import apps, disks
from .cluster import Cluster
from .outcomes import wait_for

FIRST = (0, 1, 2)


def send_away(client):
    """A source logs a client as away after 2 s of silence."""
    time.sleep(1)
    client.leave()
    time.sleep(3)


def wait_for_an_operator(cluster, session):
    wait_for(lambda: "an operator" in (cluster.show(session).get("waits_for") or ""), "the recovery to need an operator", 0.3)


def resume(cluster, session, client, *flags):
    is_resumed = lambda: cluster.attempt("session", "resume", session, "--accept-loss", *flags).status == 0
    wait_for(is_resumed, "the resumption", 0.5)
    client.must_be_served(b"hello")


def back_up(cluster, *flags):
    """Starts the first hosts, and returns the session and its client, which is away."""
    cluster.start(*FIRST, "t0")
    session, client = cluster.serve("notes", apps.notes(), *flags)
    client.must_be_answered(apps.note("before the backup"))
    others = [host for host in cluster.hosts if host not in FIRST]
    cluster.start(*others)
    cluster.operate("status")
    send_away(client)
    cluster.kill(*others)
    disks.back_up(cluster, *FIRST)
    return session, client


def drain(cluster: Cluster, hosts: tuple[int, ...], *flags: str) -> None:
    for host in hosts:
        cluster.operate("host", "drain", host, *flags)


def back_up_and_move(cluster: Cluster, session: str, drained: tuple[int, ...]) -> None:
    """The session leaves the first hosts for these."""
    disks.back_up(cluster, *FIRST)
    drain(cluster, drained, "--undo")
    drain(cluster, FIRST)
    wait_for(lambda: sorted(cluster.members(session)) == cluster.with_a_base(session) == list(drained), "the move", 0.3)


def cut_the_power(cluster, session, client, crew, how="plain"):
    """If a client is lost in the cut, or host 0 stays down, the stations lose their disks too, and an operator resumes the session."""
    cluster.wait_until_whole(session)
    visitor = cluster.client(session, 2) if how == "a client is lost" else None
    if visitor:
        visitor.must_be_answered(b"hello")
    cluster.kill(*crew, *[0] * (how == "a host stays down"))
    if visitor:
        visitor.leave()
    if how != "plain":
        cluster.stations.forget()
    cluster.start(*crew)
    if how != "plain":
        wait_for_an_operator(cluster, session)
        resume(cluster, session, client, *["--copy-will-never-run"] * any(it not in cluster.processes for it in cluster.hosts))
    client.must_be_served(apps.note("given up"))


def put_the_backups_back(cluster, running=()):
    """Every other host stays down, but for those `running`."""
    cluster.kill(*(host for host in cluster.hosts if host in cluster.processes and host not in running))
    for host in FIRST:
        cluster.empty(host)
        shutil.copytree(cluster.directory / f"backup-{host}", cluster.data(host))
    cluster.start(*FIRST)


def carry_on_from_the_backups(cluster, session, client, running=()):
    """Notes 2 to 31 are then acknowledged."""
    put_the_backups_back(cluster, running)
    client.come_back()
    resume(cluster, session, client)
    for _ in range(30):
        client.must_be_served(apps.note("after the loss"))

"""Once every station has lost its records, only hosts know of names, saves, closes and owners. No command may take their
silence for absence."""

import shutil

from harness import Cluster, apps, before_stations, case, changes, demand, wait, wait_for
from harness.histories import FIRST, back_up, put_the_backups_back


def must_reopen(cluster, client):
    """A session that no station knows may need an operator's word that the hosts' disks are current."""
    for _ in range(10):
        if client.is_served(3):
            return
        cluster.attempt("cluster", "add-stations", "--disks-are-current")
    client.must_be_served()


@case("O150", seconds=25)
def a_silent_crew_keeps_its_name():
    cluster = Cluster(8)
    session, _ = cluster.serve("turbine-7", apps.echo())
    crew = list(cluster.members(session))
    cluster.freeze(*crew)
    cluster.stations.forget()
    listed = cluster.attempt("session", "list")
    demand(listed.status == 1 and "do not answer" in listed.text, f"the list passes for whole: {listed.text}")
    created = cluster.attempt("session", "create", "turbine-7", "--app", apps.echo())
    demand(created.status and all(f"h{host}" in created.text for host in crew), created.text)
    cluster.thaw(*crew[1:])
    demand([it["id"] for it in cluster.sessions()] == [session], "one silent host hides a session")
    cluster.create("turbine-8", apps.echo())


@case("O1541", seconds=25)
def a_save_from_a_host_that_never_returns_holds_up_a_close_from_another_machine():
    cluster = Cluster(4)
    elsewhere = changes.other_operator(cluster, "elsewhere")
    session, client = cluster.serve("job", apps.notes())
    giver = next(host for host in cluster.members(session) if host != client.source)
    rest = [host for host in cluster.members(session) if host != giver]
    cluster.freeze(*rest)
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    cluster.kill(giver)
    cluster.stations.forget()
    cluster.thaw(*rest)
    must_reopen(cluster, client)
    client.must_be_served(apps.note("after the save"))
    closed = cluster.attempt("session", "close", "job", file=elsewhere)
    demand(closed.status == 1, f"the note was deleted: {closed.text}")
    cluster.operate("session", "close", "job", "--save", cluster.directory / "last", file=elsewhere)
    cluster.start(giver)
    wait_for(lambda: not cluster.show(session).get("holders"), "its deletion", every=0.5)
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "last")
    demand(apps.note_count(cluster.client("copy").must_be_answered(b"count")) == 1, "the last save lacks the note")


def close_elsewhere(drained):
    cluster = Cluster(3 + len(drained), keys="file_pool_mib = 8", start=False)
    session, client = back_up(cluster)
    cluster.start(*cluster.hosts[3:])
    for host in drained:
        cluster.operate("host", "drain", host)
    cluster.operate("session", "close", session, "--save", cluster.directory / "last")
    wait_for(lambda: not cluster.show(session).get("holders"), "its deletion", every=0.5)
    return cluster, session, client


def must_not_be_resumed(cluster, session, client):
    others = cluster.hosts[3:]
    cluster.freeze(*others)
    cluster.kill(*FIRST)
    cluster.stations.forget()
    put_the_backups_back(cluster, running=others)
    client.come_back()
    wait_for(lambda: cluster.state(session) == "unconfirmed", "the recovery", every=0.3)
    resumed = cluster.attempt("session", "resume", session, "--accept-loss")
    demand(resumed.status and not client.is_served(3), "the closed session was resumed")
    demand("--copy-will-never-run" in resumed.text and "h3" in resumed.text, resumed.text)
    cluster.thaw(*others)
    resumed = cluster.attempt("session", "resume", session, "--accept-loss")
    demand(not client.is_served(3), f"it was resumed as soon as its tombstones were back: {resumed.text}")


@case("R83", seconds=45)
def a_closed_session_is_not_resumed_while_its_last_tombstone_is_silent():
    cluster, session, client = close_elsewhere(drained=[0])
    must_not_be_resumed(cluster, session, client)
    demand(wait(lambda: client.ending, 15), f"its client is not told of the close: {client}")


@case("O122", seconds=50)
def an_original_is_not_resumed_beside_its_silent_copy():
    cluster, session, client = close_elsewhere(drained=FIRST)
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "last")
    visitor = cluster.client("copy")
    visitor.must_be_answered(apps.note("copy"))
    must_not_be_resumed(cluster, session, client)
    must_reopen(cluster, visitor)


@case("O2", seconds=45)
def a_save_from_before_stations_holds_up_a_close_while_its_host_is_silent():
    cluster, _, client, (*rest, giver) = before_stations.upgraded(4)
    elsewhere = changes.other_operator(cluster, "elsewhere")
    cluster.freeze(*rest)
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved", "--unrecorded")
    cluster.kill(giver)
    cluster.thaw(*rest)
    cluster.stations.add("farm/1", "farm/2")
    must_reopen(cluster, client)
    client.must_be_served(apps.note("after the save"))
    shutil.copy(cluster.file, elsewhere)
    closed = cluster.attempt("session", "close", "job", file=elsewhere)
    demand(cluster.state("job") == "unsaved", f"the note was deleted: {closed.text}")

"""Names, closes, owners and saves outlast silent crews and stations that restart. An answer that may be incomplete fails."""

import json
import shutil
import time

from harness import Cluster, apps, case, changes, demand, need, wait, wait_for
from harness.cluster import still_sky


def back_up_stations(cluster):
    stations = cluster.stations
    return {name: shutil.copytree(stations.data(name), stations.file(name, "old")) for name in stations.names}


def restart_stations(cluster, disks):
    """`disks` has each one's directory, or None for an empty disk."""
    cluster.stations.kill(*disks)
    for name, disk in disks.items():
        shutil.rmtree(cluster.stations.data(name))
        if disk:
            shutil.copytree(disk, cluster.stations.data(name))
    cluster.stations.start(*disks)


def unwrapped(result):
    return " ".join(result.text.replace("│", "").split())


def create(cluster, name, *flags):
    return cluster.attempt("session", "create", name, "--app", apps.echo(), *flags)


def forget_a_silent_crew(has_old_disks):
    cluster = Cluster(6)
    disks = dict.fromkeys(cluster.stations.names)
    if has_old_disks:
        cluster.create("earlier", apps.echo())
        cluster.operate("session", "close", "earlier")
        disks = back_up_stations(cluster)
    session, _ = cluster.serve("job", apps.echo())
    crew = list(cluster.members(session))
    cluster.freeze(*crew)
    restart_stations(cluster, disks)
    for words in (("session", "list"), ("session", "create", "job", "--app", apps.echo()), ("session", "close", "job")):
        told = cluster.attempt(*words)
        demand(told.status and "do not answer" in unwrapped(told), f"{words[1]} said: {told.text}")

    cluster.thaw(*crew)
    cluster.stations.vouch_for_disks(session)
    wait_for(lambda: cluster.state(session) == "serving", "its return", every=0.2)
    time.sleep(3)
    cluster.freeze(*cluster.members(session))
    demand([it["state"] for it in cluster.sessions() if it["id"] == session] == ["silent"], "the stations were not refilled")


@case("O150", seconds=35)
def stations_with_empty_disks_do_not_call_a_name_free():
    forget_a_silent_crew(has_old_disks=False)


@case("O150", seconds=35)
def nor_do_stations_with_old_disks():
    forget_a_silent_crew(has_old_disks=True)


@case("O150", seconds=25)
def a_name_means_its_silent_session_and_not_an_earlier_one_that_answers():
    cluster = Cluster()
    changes.add_cell(cluster)
    cluster.serve("job", apps.echo(), "--cell", 0)
    cluster.operate("session", "close", "job")
    session, _ = cluster.serve("job", apps.echo(), "--cell", 1)
    cluster.freeze("0.1", "1.1", "2.1")
    closed, token = cluster.attempt("session", "close", "job"), cluster.token("job", 1)
    demand(closed.status and session in closed.text, f"the close said: {closed.text}")
    cluster.thaw("0.1", "1.1", "2.1")
    demand(cluster.client(session, 1, token=token).is_served(15), "the token does not open the session")


def two_sites(hosts):
    return Cluster(hosts, still_sky(hosts, sites=["north", "south"]))


@case("O150", seconds=25)
def a_name_is_taken_at_every_site():
    cluster = two_sites(6)
    session, _ = cluster.serve("job", apps.echo(), "--site", "north")
    cluster.freeze(*cluster.members(session))
    cluster.stations.kill("north/1")
    demand(session in create(cluster, "job", "--site", "south").text, "one station of the other site was not enough")
    demand(create(cluster, "other", "--site", "south").status == 0, "a free name was refused")
    cluster.stations.kill("north/2")
    demand(create(cluster, "job", "--site", "south").status, "a second session has the name")
    demand(create(cluster, "third", "--site", "south", "--name-is-unused").status == 0, "the flag did not help")


@case("O150")
def of_creations_that_race_one_gets_the_name():
    cluster = Cluster()
    cluster.operate("deploy", apps.echo())
    rivals = [cluster.operate_in_background("session", "create", "job", "--app", apps.echo()) for _ in range(4)]
    statuses = [it.wait() for it in rivals]
    demand(statuses.count(0) == 1 and len(cluster.sessions()) == 1, f"{statuses}: {cluster.log('operator')}")


@case("O122", seconds=40)
def one_station_of_two_is_enough_to_close_and_not_to_name_or_restore():
    cluster = Cluster()
    saved = cluster.directory / "saved"
    _, client = cluster.serve("job", apps.notes())
    cluster.stations.kill("farm/1")
    client.must_be_answered(apps.note("kept"))
    closed = cluster.attempt("session", "close", "job", "--save", saved, "--json")
    told = json.loads(closed.output)
    demand((closed.status, told["closed"], told["saved"], told["silent_stations"]) == (1, True, True, ["farm/1"]), closed.text)
    for told in (create(cluster, "other"), cluster.attempt("session", "restore", "job", "--from", saved)):
        demand(told.status and "farm/1" in told.text, told.text)
    demand([it["state"] for it in cluster.sessions()] in ([], ["closed"]), "a refused command has left a session")
    cluster.stations.start("farm/1")
    cluster.operate("session", "restore", "job", "--from", saved)
    demand(apps.note_count(cluster.client("job").must_be_answered(b"count")) == 1, "its note is lost")


@case("O122", seconds=45)
def a_suspended_original_comes_back_from_backups_beside_a_silent_copy_at_another_site():
    cluster, first, others = two_sites(6), (0, 1, 2), (3, 4, 5)
    drain = lambda hosts, *flags: [cluster.attempt("host", "drain", host, *flags) for host in hosts]
    drain(others)
    session, client = cluster.serve("job", apps.probe(), "--site", "north")
    cluster.freeze(*first)
    for host in first:
        shutil.copytree(cluster.data(host), cluster.directory / f"backup-{host}")
    cluster.thaw(*first)
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    client.leave()
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    drain(others, "--undo")
    drain(first)
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "saved", "--site", "south")
    cluster.client("copy").must_be_served()

    cluster.freeze(*others)
    cluster.kill(*first)
    for host in first:
        cluster.empty(host)
        (cluster.directory / f"backup-{host}").rename(cluster.data(host))
    cluster.start(*first)
    wait_for(lambda: cluster.state(session) == "unconfirmed", "the recovery", every=0.3)
    resumed = cluster.attempt("session", "resume", session, "--accept-loss")
    demand(resumed.status and not cluster.client(session, 1).is_served(3), "it was resumed beside its copy")
    need("could still run" in unwrapped(resumed), resumed.text)


@case("O122", seconds=30)
def an_original_that_was_vouched_for_stops_when_it_returns():
    cluster = Cluster(6)
    session, client = cluster.serve("job", apps.probe())
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    crew = list(cluster.members(session))
    cluster.freeze(*crew)
    flags = ("--from", cluster.directory / "saved", "--original-will-never-run", "--json")
    copy = json.loads(cluster.operate("session", "restore", "copy", *flags))["id"]
    cluster.thaw(*crew)
    demand(not client.is_served(5), "both serve")
    demand(cluster.state(session) == "disputed" and cluster.client(copy).is_served(10), "the wrong one has stopped")


@case("O122", seconds=30)
def stations_that_have_forgotten_a_silent_copy_allow_no_second():
    cluster = Cluster(6)
    for host in (3, 4, 5):
        cluster.operate("host", "drain", host)
    cluster.serve("job", apps.echo())
    restore = ("--from", cluster.directory / "saved", "--name-is-unused")
    cluster.operate("session", "close", "job", "--save", cluster.directory / "saved")
    disks = back_up_stations(cluster)
    cluster.operate("session", "restore", "first", *restore)
    for host in (3, 4, 5):
        cluster.operate("host", "drain", host, "--undo")
    cluster.freeze(0, 1, 2)
    restart_stations(cluster, disks)
    second = cluster.attempt("session", "restore", "second", *restore)
    demand(second.status and "could still run" in unwrapped(second), second.text)


@case("R12", seconds=25)
def a_session_with_no_disk_left_is_suspended_until_it_is_closed_by_force():
    cluster = Cluster()
    session, client = cluster.serve("job", apps.echo())
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    cluster.restart(*cluster.hosts, emptied=True)
    client.send(b"hello")
    demand(wait(lambda: "suspended" in client.refusals(), 15), f"its client is not told why: {client}")
    demand([it["state"] for it in cluster.sessions()] == ["missing"], "the list does not have it")
    cluster.operate("session", "close", "job", "--force")
    demand(wait(lambda: client.ending, 10), f"its client is not told of the close: {client}")
    cluster.operate("session", "restore", "job", "--from", cluster.directory / "saved")
    cluster.client("job").must_be_served()


@case("O2", seconds=45)
def a_save_from_a_host_that_never_returns_holds_up_a_close_from_another_machine():
    cluster = Cluster(4)
    elsewhere, saved = changes.other_operator(cluster, "elsewhere"), cluster.directory / "saved"
    session, client = cluster.serve("job", apps.notes())
    giver = next(host for host in cluster.members(session) if host != client.source)
    rest = [host for host in cluster.members(session) if host != giver]
    cluster.freeze(*rest)
    cluster.stations.kill("farm/1")
    unrecorded = cluster.attempt("session", "save", "job", "--out", saved)
    demand(unrecorded.status == 2 and "--unrecorded" in unrecorded.text, unrecorded.text)
    cluster.stations.start("farm/1")
    cluster.operate("session", "save", "job", "--out", saved)
    cluster.kill(giver)
    cluster.stations.kill("farm/2")
    cluster.thaw(*rest)
    client.must_be_answered(apps.note("after the save"))
    closed = cluster.attempt("session", "close", "job", file=elsewhere)
    demand(closed.status and cluster.state(session) == "unsaved", f"the note was deleted: {closed.text}")

"""In a cluster of over 64 hosts, commands ask stations and crews. Dead satellites stop none, and no answer is wrong."""

import json
import select
import shutil
import socket
import time

from harness import Cluster, apps, case, changes, demand, machine, need, sky_of, wait_for
from harness.outcomes import only_by_name

HOSTS, OVERHEAD = 72, range(4)
# Hosts count as near a site for this long before they rise.
NEAR_S, FAR_S = 120, 50_000
needs_free_cores = only_by_name("72 hosts that get half a core between them finish no handshake, which is O453")


def large(running=range(HOSTS)):
    """Four hosts are overhead. The others can be reached, and rise in many hours."""
    windows = [(-900 - host, 100_000 + host) if host in OVERHEAD else (FAR_S + host, 200_000) for host in range(HOSTS)]
    cluster = Cluster(HOSTS, sky_of(windows, more="reach_before_s = 90000\nreach_after_s = 90000"), start=False)
    cluster.start(*running, "t0")
    wait_for(lambda: states(cluster).count("up") == len(running), "the hosts to answer")
    return cluster


def states(cluster):
    return [row["state"] for row in json.loads(cluster.attempt("status", "--json").output or "{}").get("hosts", [])]


def reschedule(cluster, rises=(), sets=()):
    """Each has hosts, with the seconds from now."""
    for key, first, hosts in [("rise_s", FAR_S, rises), ("set_s", 100_000, sets)]:
        for host, seconds in dict(hosts).items():
            changes.edit(cluster.file, f"{key} = {first + host}", f"{key} = {int(time.time() - cluster.epoch + seconds)}")
    cluster.operate("cluster", "apply", "--force")


def start_empty(cluster, *stations):
    for name in stations:
        shutil.rmtree(cluster.stations.data(name))
        shutil.copy(cluster.file, cluster.stations.file(name, "toml"))
    cluster.stations.start(*stations)
    wait_for(lambda: list(cluster.stations.states().values()).count("up") == len(stations), "the stations to answer")


def create(cluster, name):
    return cluster.attempt("session", "create", name, "--app", apps.echo())


@case("O450", seconds=30, cores=2, memory_gib=2)
@needs_free_cores
def satellites_that_were_dead_before_they_came_near_hide_nothing():
    dead = [30, 50]
    cluster = large([host for host in range(HOSTS) if host not in dead])
    cluster.serve("job", apps.notes())
    # Hosts call their neighbours every 5 s.
    time.sleep(12)
    reschedule(cluster, rises=dict.fromkeys(dead, NEAR_S - 1))
    cluster.stations.forget()
    wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "the stations to answer")
    save = machine.new_directory("save")
    for words in [
        ("status",), ("session", "list"), ("session", "create", "other", "--app", apps.echo()), ("session", "close", "other"),
        ("session", "close", "job", "--save", save), ("session", "restore", "job", "--from", save),
    ]:
        done = cluster.attempt(*words)
        demand(done.status == 0, f"`{' '.join(words[:2])}` failed: {done.text}")
    entry = '[[book.hosts]]\nhost = {0}\nlive = "{1}:{2}"\nbulk = "{1}:{3}"\n'
    changes.edit(cluster.file, entry.format(dead[0], *cluster.address(dead[0]), cluster.address(dead[0])[1] + 1), "")
    removed = cluster.attempt("cluster", "apply")
    demand(removed.status == 0, f"a dead host was not removed: {removed.text}")


@case("O150", seconds=45, cores=2, memory_gib=2)
@needs_free_cores
def a_crew_that_dies_overhead_is_not_forgotten_with_its_stations():
    cluster = large()
    session, _ = cluster.serve("job", apps.echo())
    cluster.kill(*cluster.members(session))
    demand(session in cluster.attempt("session", "list", "--json").output, "the list lacks the silent session")
    demand(cluster.attempt("token", "job").status == 0, "it gets no token")
    cluster.stations.forget()
    demand(cluster.attempt("session", "list").status == 1, "the list passes for whole")
    demand(create(cluster, "job").status, "a second session has the name")


@case("O150", seconds=45, cores=2, memory_gib=2)
@needs_free_cores
def a_session_that_has_stopped_far_away_is_found_by_new_stations_or_missed_aloud():
    cluster = large()
    session, _ = cluster.serve("job", apps.echo())
    survivor, *lost = cluster.members(session)
    cluster.kill(*lost)
    cluster.stations.kill(*cluster.stations.names)
    reschedule(cluster, rises=dict.fromkeys(range(40, 44), -1), sets=dict.fromkeys(OVERHEAD, -500))
    cluster.freeze(survivor)
    listed = cluster.attempt("session", "list")
    demand(listed.status == 1 and "farm" in listed.errors, f"without stations, the list passes for whole: {listed.text}")
    cluster.thaw(survivor)
    wait_for(lambda: states(cluster)[survivor] == "up", "the survivor to answer")
    start_empty(cluster, *cluster.stations.names)
    for _ in range(2):
        demand(session in cluster.attempt("session", "list", "--json").output, "the list lacks the session")
        demand(create(cluster, "job").status, "a second session has the name")


@case("O530", seconds=45, cores=2, memory_gib=2)
@needs_free_cores
def a_silent_station_may_be_the_only_one_that_knows_of_a_far_crew():
    cluster = large()
    session, _ = cluster.serve("job", apps.echo())
    cluster.kill(*cluster.members(session))
    cluster.stations.kill(*cluster.stations.names)
    reschedule(cluster, rises=dict.fromkeys(range(40, 44), -1), sets=dict.fromkeys(OVERHEAD, -500))
    start_empty(cluster, "farm/1")
    demand(cluster.attempt("session", "list").status == 1, "the list passes for whole")


@case("O451", seconds=25, cores=2, memory_gib=2)
@needs_free_cores
def commands_on_one_session_do_not_dial_every_host():
    cluster, watched = large(), range(24, HOSTS)
    app = cluster.operate("deploy", apps.echo()).split()[-1]
    cluster.serve("job", app)
    # The first command to begin a second or more after the stations asks everybody.
    time.sleep(3)
    need(cluster.sessions(), "the session is not listed")
    cluster.kill(*watched)
    ears = [socket.socket(type=socket.SOCK_DGRAM) for _ in watched]
    for host, ear in zip(watched, ears, strict=True):
        ear.bind(cluster.address(host))

    def was_dialled(ear):
        senders = set()
        while select.select([ear], [], [], 0)[0]:
            senders.add(ear.recvfrom(2000)[1][1])
        return bool(senders - {cluster.address(0)[1]})

    for words in [
        ("token", "job"), ("session", "list"), ("session", "show", "job"), ("logs", "job"), ("session", "move", "job"),
        ("session", "create", "other", "--app", apps.echo()), ("session", "upgrade", "job", "--app", apps.echo()),
        ("session", "save", "job", "--out", machine.new_directory("save")), ("session", "close", "job"),
    ]:
        # A command that finds the source stalled asks everybody, so each has a few tries.
        for _ in range(3):
            done = cluster.attempt(*words)
            if (dialled := sum(map(was_dialled, ears))) < len(ears):
                break
        demand(dialled < len(ears), f"`{' '.join(words[:2])}` dialled every host")
        demand(done.status == 0, f"`{' '.join(words[:2])}` failed: {done.text}")

"""A station on a neglected machine: a stale cluster file, a wrong clock, or a full disk."""

import json
import resource
import signal
import struct

from harness import Cluster, apps, case, changes, demand, disks, machine, moving_sky, wait, wait_for


def are_current(cluster):
    status = json.loads(cluster.attempt("status", "--json").output)
    return all(row["version"] == status["version"] for row in status["stations"])


def hang_up(cluster, name):
    """Unlike `Stations.reload`, this leaves the station's cluster file as it is."""
    before = cluster.stations.log(name).count("reloaded")
    cluster.stations.signal(signal.SIGHUP, name)
    demand(wait(lambda: cluster.stations.log(name).count("reloaded") > before, 10), cluster.stations.log(name)[-300:])


@case("stations", seconds=15)
def with_a_new_key_and_only_a_new_credential():
    cluster = Cluster()
    stations, new_key = cluster.stations, changes.add_key(cluster)
    wait_for(lambda: are_current(cluster), "the stations to learn of the key", 0.2)
    machine.run("keys", "renew", "--key", new_key, *cluster.directory.glob("*.credential"))
    cluster.reload(*cluster.hosts)
    retire = lambda: cluster.attempt("cluster", "authority", "retire", "--key", new_key)
    demand("station farm/1 has a credential of the old key" in retire().text, "the stations would have been cut off")
    for name in stations.names:
        hang_up(cluster, name)
    wait_for(lambda: retire().status == 0, "the retirement", 0.5)
    new_key.replace(cluster.key)
    demand(wait(lambda: are_current(cluster), 10, 0.2), "the stations did not learn of the retirement")

    hang_up(cluster, "farm/1")
    wait_for(lambda: disks.holds(stations.data("farm/2"), b"authorities = [\""), "the retirement to be stored")
    stations.kill("farm/2")
    stations.start("farm/2")
    changes.add_cell(cluster)
    demand(wait(lambda: are_current(cluster), 10, 0.2), "the stations take nothing that the new key has signed")
    cluster.create("notes", apps.notes(), "--cell", 1)


@case("stations", seconds=15)
def with_clocks_that_a_power_cut_has_reset():
    cluster = Cluster(8, moving_sky(8))
    _, client = cluster.serve("notes", apps.notes())
    stations, clock = cluster.stations, cluster.clock_file("stations")
    cluster.kill(*cluster.hosts)
    stations.kill(*stations.names)
    for name, days in zip(stations.names, (-4000, 4000), strict=True):
        own = clock.with_suffix(f".{days}")
        own.write_bytes(struct.pack("q", days * 86_400 + 20))
        stations.environment.update(LD_PRELOAD=machine.library("stepped_clock"), CLOCK_FILE=str(own))
        stations.start(name)
    cluster.start(*cluster.hosts)
    demand(client.is_served(15), f"the session is not served: {cluster.show('notes').get('waits_for')}")


@case("H50")
def ends_cleanly_when_neither_its_records_nor_its_log_can_be_written():
    cluster = Cluster()
    _, client = cluster.serve("notes", apps.notes())
    station = cluster.stations.processes["farm/1"]
    resource.prlimit(station.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    demand(client.is_served(5), f"the other station does not serve: {client}")
    demand(station.wait(30) == 2, f"the station ended with {station.returncode}")

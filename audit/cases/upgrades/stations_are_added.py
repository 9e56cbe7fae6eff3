"""The steps of docs/stations.md: giving a cluster its first stations, and replacing one."""

import time

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, wait
from harness.before_stations import must_open, upgraded


def waits_for(cluster, session, words):
    return wait(lambda: words in (cluster.show(session).get("waits_for") or ""), 20, 0.2)


def survive_a_power_cut(cluster, client):
    client.must_be_answered(b"hello")
    # Every source notes at every station each second.
    time.sleep(2.5)
    cluster.restart(*cluster.hosts)
    demand(client.is_served(15), f"with stations, a power cut still needs an operator: {client}")


@case("stations", seconds=15)
def to_a_cluster_that_serves():
    cluster = Cluster(stations=1)
    _, client = cluster.serve("notes", apps.notes())
    began = time.time()
    client.stream(20, b"hello")
    demand(cluster.attempt("cluster", "add-stations", "--wait", "0s").status == 1, "it succeeded, and no station runs")
    time.sleep(3)
    cluster.stations.add("farm/2")
    demand(client.is_served(5) and not client.refusals(began), f"the session stopped until its stations ran: {client}")
    client.stream(0)
    survive_a_power_cut(cluster, client)


@case("stations", seconds=25)
def to_a_cluster_whose_hosts_have_all_restarted():
    cluster, _, client, _ = upgraded()
    status = cluster.attempt("status")
    demand(status.status == 1, f"a site serves nothing, and `status` exits with {status.status}")
    demand("add-stations --disks-are-current" in status.text, "`status` does not name the step")
    must_open(cluster, client)
    survive_a_power_cut(cluster, client)


@case("stations", seconds=20)
def in_place_of_one_that_is_gone():
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    cluster.stations.kill("farm/1")
    cluster.restart(*cluster.hosts)
    demand(waits_for(cluster, session, "farm/1"), "the recovery did not wait for the station")
    unrevoked = cluster.directory / "edited.toml"
    unrevoked.write_text(cluster.file.read_text().replace('"farm/1", ', ""))
    demand("revoke station" in cluster.attempt("cluster", "apply", unrevoked).text, "it could be taken out unrevoked")
    cluster.stations.revoke("farm/1")
    cluster.stations.vouch_for_disks(session, "--stations", "1")
    demand(client.is_served(15), f"the recovery waits for a revoked station: {client}")
    cluster.stations.add("farm/3")
    demand(cluster.stations.states() == {"farm/2": "up", "farm/3": "up"}, "the replacement is not listed")
    survive_a_power_cut(cluster, client)


@case("stations", seconds=15)
def a_headset_at_a_station_waits_for_one_note():
    """Only the stations are far from the hosts. Every client waits for one note, which both stations are sent at once.
    A headset's outputs travel with that note."""
    cluster, trip_s = Cluster(start=False, has_network=True), 0.3
    cluster.stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    session, plain = cluster.serve("notes", apps.notes())
    own = cluster.client(session, 1, terminal="farm/2")
    own.must_be_served()

    def trips(client, trip_s=trip_s):
        began = time.time()
        client.must_be_served()
        return int((time.time() - began) / trip_s)

    # Too short a delay for the source to go on without that station.
    cluster.network.impose([(FIRST_HOST + host, FIRST_STATION) for host in cluster.hosts], hold_s=0.04)
    demand(min(trips(own, 0.04) for _ in range(5)) >= 1, "a headset was answered before the other station had a note")
    cluster.network.impose([(FIRST_HOST + host, FIRST_STATION + n) for host in cluster.hosts for n in (0, 1)], hold_s=trip_s)
    demand(min(trips(plain) for _ in range(5)) >= 1, "a terminal's client was answered before any station had a note")
    demand(min(trips(own) for _ in range(5)) == 1, "a station's headset did not wait for exactly one note")

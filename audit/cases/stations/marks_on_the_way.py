"""Outputs wait at the headset's station until both stations have vouched for their mark, over the link at the site.
Without that link they come by way of the source. Either way each comes once, and nobody is refused."""

import json
import signal
import socket
import threading
import time
from typing import Any

from harness import Cluster, apps, case, demand, need, still_sky, wait, wait_for
from harness.clients import Client

OWN, OTHER = "farm/1", "farm/2"
LINK_PORT, CABLE_PORT = 7410, 7420
# A station that releases nothing is sent messages only a few times a second.
ENOUGH = {"released": 50, "dropped": 10}


class Cable:
    """Carries the link between the farm's stations, unless it `is_cut`. Make it before they start."""

    def __init__(self, cluster: Cluster) -> None:
        self.is_cut, ip = False, cluster.ground_ip
        self.ends = {number: (ip, LINK_PORT + number) for number in (1, 2)}
        self.plugs = {number: socket.socket(type=socket.SOCK_DGRAM) for number in (1, 2)}
        for own, other in (1, 2), (2, 1):
            self.plugs[own].bind((ip, CABLE_PORT + own))
            flags = ["--link", f"{ip}:{LINK_PORT + own}", "--link-to", f"{other}={ip}:{CABLE_PORT + other}"]
            cluster.stations.flags[f"farm/{own}"] = flags
            threading.Thread(target=self.carry, args=(own, other), daemon=True).start()

    def carry(self, to: int, sender: int) -> None:
        while True:
            packet = self.plugs[to].recv(1 << 16)
            if not self.is_cut:
                self.plugs[sender].sendto(packet, self.ends[to])


def row(cluster: Cluster, name: str = OWN) -> dict[str, Any]:
    def answer() -> dict[str, Any] | None:
        rows = json.loads(cluster.attempt("status", "--json").output or "{}").get("stations", [])
        return next((it for it in rows if it["station"] == name and it["messages"]), None)

    return wait_for(answer, f"{name} to answer", 0.1)


def count(cluster: Cluster, what: str) -> int:
    return row(cluster)["messages"][what]


def link_becomes(cluster: Cluster, state: str) -> bool:
    return bool(wait(lambda: [it["state"] for it in row(cluster)["links"]] == [state], 15, 0.1))


def rises(cluster: Cluster, what: str) -> bool:
    before = count(cluster, what)
    return bool(wait(lambda: count(cluster, what) >= before + ENOUGH[what], 20, 0.1))


def stream(cluster: Cluster) -> Client:
    client = cluster.client(cluster.create("notes", apps.notes(), "--site", "farm"), terminal=OWN)
    client.must_be_answered(apps.note("first"))
    client.stream(100, apps.note("next"))
    return client


def with_a_cable() -> tuple[Cluster, Cable, Client]:
    cluster = Cluster(start=False)
    cable = Cable(cluster)
    cluster.start(*cluster.hosts)
    client = stream(cluster)
    need(link_becomes(cluster, "up") and rises(cluster, "released"), "the link carries nothing")
    return cluster, cable, client


def demand_each_output_once(client: Client) -> None:
    client.stream(0)
    demand(client.answer_to(20), f"outputs are missing: {client}")
    counts = [apps.note_count(it) for it in client.outputs()]
    demand(counts == list(range(1, client.offered + 1)), f"the outputs count {counts}")
    demand(not client.refusals(), f"the client was refused: {client}")


@case("stations", seconds=10)
def outputs_take_the_short_path_with_nothing_set_up() -> None:
    cluster = Cluster()
    client = stream(cluster)
    demand(link_becomes(cluster, "up"), f"the stations have not found each other: {row(cluster)}")
    demand(rises(cluster, "released"), f"the station releases nothing: {row(cluster)}")
    counted = lambda name: sum(cluster.metric(host, f"statite_messages_{name}_total") for host in cluster.hosts)
    demand(0 < counted("released") <= counted("sent_ahead"), "the hosts do not count that")
    cluster.stations.restart(OTHER)
    demand(link_becomes(cluster, "up"), f"the link has not followed a restart: {row(cluster)}")
    demand(wait(lambda: row(cluster, OTHER)["links"][0]["state"] == "up", 15, 0.1), f"{row(cluster, OTHER)}")
    demand(rises(cluster, "released"), f"the station releases nothing after the other's restart: {row(cluster)}")
    demand_each_output_once(client)


@case("stations", seconds=15)
def a_cut_link_is_reported_and_costs_no_output() -> None:
    cluster, cable, client = with_a_cable()
    cable.is_cut = True
    demand(link_becomes(cluster, "cut"), f"the cut is not reported: {row(cluster)}")
    names_both = lambda: f"{OWN} at {cluster.ground_ip}:{CABLE_PORT + 1} and {OTHER} at" in cluster.attempt("status").text
    demand(wait(names_both, 10, 0.1), cluster.attempt("status").text)
    demand(rises(cluster, "dropped"), f"messages did not wait for the other station: {row(cluster)}")
    demand(client.is_served(10), f"the client is not served: {client}")
    cable.is_cut = False
    demand(link_becomes(cluster, "up") and rises(cluster, "released"), f"the link stays cut: {row(cluster)}")
    demand_each_output_once(client)


@case("stations", seconds=10)
def one_station_serves_while_the_other_is_dead() -> None:
    cluster, _, client = with_a_cable()
    cluster.stations.kill(OTHER)
    demand(link_becomes(cluster, "cut") and client.is_served(10), f"the client is not served: {client}")
    demand("cannot reach each other" not in cluster.attempt("status").text, "a dead station is called a cut link")
    demand_each_output_once(client)


@case("stations", seconds=15)
def a_station_that_restarts_while_it_holds_loses_nothing() -> None:
    cluster, _, client = with_a_cable()
    # Until the source calls the other station late, every message is held. A new one comes every 10 ms.
    cluster.stations.signal(signal.SIGSTOP, OTHER)
    time.sleep(0.04)
    cluster.stations.kill(OWN)
    cluster.stations.signal(signal.SIGCONT, OTHER)
    cluster.stations.start(OWN)
    demand(rises(cluster, "released"), f"the station releases nothing after its restart: {row(cluster)}")
    demand_each_output_once(client)


@case("stations", seconds=15)
def a_station_of_another_site_cannot_stand_in() -> None:
    """It has the number of the farm's other station, and sits at the address where that is called."""
    cluster = Cluster(sky=still_sky(3, sites=("farm", "north")), start=False)
    own, stranger, nobody = (f"{cluster.ground_ip}:{LINK_PORT + it}" for it in (1, 2, 3))
    cluster.stations.flags = {
        OWN: ["--link", own, "--link-to", f"2={stranger}"],
        OTHER: ["--link-to", f"1={nobody}"],
        "north/2": ["--link", stranger, "--link-to", f"1={own}"],
    }
    cluster.start(*cluster.hosts)
    client = stream(cluster)
    demand(link_becomes(cluster, "cut"), f"the stranger has a link: {row(cluster)}")
    demand(rises(cluster, "dropped"), f"messages did not wait for the other station: {row(cluster)}")
    demand(row(cluster)["links"][0]["state"] == "cut", f"the stranger has a link: {row(cluster)}")
    demand_each_output_once(client)

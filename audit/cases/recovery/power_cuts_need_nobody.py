"""Promise 17: after a power cut of hosts and stations, a session reopens within 5 s of its crew and its stations being up.

Each cut drops unsynced writes. Clients come, and some never return. Hosts outside the crew may stay dead, and one disk of
the crew may be lost. If a station has restarted too, it must ask for the operator's word in that time, and then reopen.
`POWER_CUTS` and `POWER_SEED` make a longer or another run.
"""

import os
import random
import time

from harness import Witness, case, demand, mixed_cluster, need, say, sky_of, sleep_until, wait, wait_for
from harness.power import Power

CUTS, SEED = int(os.environ.get("POWER_CUTS", "8")), int(os.environ.get("POWER_SEED", "1"))
REOPENS_WITHIN_S, BASE_MOVES_WITHIN_S = 5, 5


def start(hosts, sky=None):
    cluster = mixed_cluster(hosts, sky, start=False)
    power = Power(cluster)
    cluster.start(*cluster.hosts, "t0")
    return cluster, power, Witness(cluster, clients=1)


def visit(witness, number, terminal, token=None):
    client = witness.cluster.client(witness.session, number, terminal=terminal, token=token)
    client.stream(100)
    return client


def reopen(witness, hosts, stations, newcomer, seconds, *, needs_word=False):
    """Returns how long it took. A client that remembers the session would dispute any loss."""
    cluster, regular = witness.cluster, witness.clients[0]
    cluster.start(*hosts)
    cluster.stations.start(*stations)
    if needs_word:
        cluster.stations.vouch_without_a_disk(witness.session, seconds)
    began = time.time()
    first = newcomer() if newcomer else regular
    is_served, took = first.is_served(seconds), time.time() - began
    demand(is_served, f"after {seconds} s the session is not served: {first}; {cluster.show(witness.session).get('waits_for')}")
    if newcomer:
        first.leave()
        regular.come_back()
    demand(regular.is_served(30), f"the client that remembers the session is not served: {regular}")
    demand(wait(lambda: cluster.state(witness.session) == "serving", 10, 0.2), "the session has stopped again")
    return took


def sole_crew(cluster, session):
    crew = cluster.with_a_base(session)
    return len(crew) == 3 and sorted(cluster.members(session)) == crew and crew


@case("stations", seconds=45, cores=1)
def of_any_hosts_and_stations():
    (cluster, power, witness), draw, times = start(5), random.Random(SEED), []
    stations = cluster.stations.names
    for cut in range(CUTS):
        visitor = visit(witness, 2 * cut + 1, draw.choice([*stations, "t0"]))
        visitor.must_be_served()
        token, place = cluster.token(witness.session, 2 * cut + 2), draw.choice([*stations, "t0"])
        crew = wait_for(lambda: sole_crew(cluster, witness.session), "a settled crew", 0.2)
        dead = [host for host in cluster.hosts if host not in crew and draw.random() < 0.7]
        struck = draw.choice([stations, stations, stations[:1], stations[1:], []])
        time.sleep(draw.random() / 4)
        power.cut(cluster.hosts, struck)
        visitor.leave()
        emptied = draw.sample(crew, draw.random() < 0.25)
        cluster.empty(*emptied)
        newcomer = None
        if draw.random() < 0.5:
            witness.clients[0].leave()
            newcomer = lambda number=2 * cut + 2, place=place, token=token: visit(witness, number, place, token)
        say(f"cut {cut}: crew {crew}, dead {dead}, emptied {emptied}, stations {struck}, only a newcomer: {bool(newcomer)}")
        alive = sorted({*cluster.hosts} - {*dead})
        times.append(reopen(witness, alive, struck, newcomer, REOPENS_WITHIN_S, needs_word=bool(emptied and struck)))
        cluster.start(*dead)
    need(power.dropped_by_hosts and power.dropped_by_stations, "no cut dropped a write")
    return (
        f"{CUTS} cuts dropped {power.dropped_by_hosts} writes of hosts and {power.dropped_by_stations} of stations; "
        f"reopening took {sorted(times)[CUTS // 2]:.1f} s at the median and {max(times):.1f} s at most"
    )


@case("stations", seconds=30, cores=1)
def so_long_that_the_crew_has_set():
    sets_at = 20
    cluster, power, witness = start(6, sky_of([(-10, sets_at)] * 3 + [(sets_at, 100_000)] * 3))
    power.cut(cluster.hosts, cluster.stations.names)
    need(witness.source in (0, 1, 2), "the session had moved on before the cut")
    sleep_until(cluster.epoch + sets_at + 2)
    took = reopen(witness, cluster.hosts, cluster.stations.names, None, REOPENS_WITHIN_S + BASE_MOVES_WITHIN_S)
    return f"reopening took {took:.1f} s"

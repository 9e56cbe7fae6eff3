"""A power cut that keeps every disk needs no operator, although two hosts have not been heard since the session was made."""

import itertools

from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, one_line, sky_of, sleep_until

RISE_S, REACH_S = 40, 10


def demand_service(cluster, session, client):
    demand(client.answer_to(30, b"hello"), one_line(cluster.attempt("session", "show", session).output))


@case("R67", seconds=20)
def since_they_were_down():
    cluster = Cluster(5)
    cluster.kill(3, 4)
    cluster.restart(0, 1, 2)
    session, client = cluster.serve("notes", apps.notes())
    client.must_be_answered(b"hello")
    cluster.kill(0, 1, 2)
    cluster.start(*cluster.hosts)
    demand_service(cluster, session, client)


@case("R66", seconds=75)
def since_they_were_out_of_reach():
    sky = sky_of([(-10, 5000)] * 3 + [(RISE_S, 9000)] * 3, more=f"reach_before_s = {REACH_S}")
    cluster = Cluster(6, sky, has_network=True, start=False)
    far = [pair for pair in itertools.permutations(cluster.hosts, 2) if max(pair) > 2]
    cluster.network.impose([(FIRST_HOST + one, FIRST_HOST + other) for one, other in far], loss=1)
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.must_be_answered(b"hello")
    sleep_until(cluster.epoch + RISE_S - REACH_S)
    cluster.kill(*cluster.hosts)
    cluster.lose(0)
    sleep_until(cluster.epoch + RISE_S)
    cluster.start(*cluster.hosts)
    demand_service(cluster, session, client)

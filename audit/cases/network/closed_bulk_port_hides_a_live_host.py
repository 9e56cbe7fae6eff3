"""A host that can get no base must be passed over for a healthy one in range.

Its bulk port is shut, as by a firewall that has only the first port open. It still accepts invitations and takes the log.
"""

import itertools

from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, sky_of, sleep_until, wait_for

SHUT, HEALTHY, SETS_AT_S = 3, 4, 25


def shut_bulk_ports(cluster, *hosts):
    pairs = [pair for pair in itertools.permutations(cluster.hosts, 2) if set(pair) & set(hosts)]
    cluster.network.impose([(FIRST_HOST + one, FIRST_HOST + other) for one, other in pairs], only_bulk=True, loss=1)


def drain_a_follower(is_shut):
    cluster = Cluster(5, has_network=True, start=False)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.stream(5, apps.note("a note"))
    if is_shut:
        shut_bulk_ports(cluster, SHUT)
    cluster.start(SHUT)
    leaving = next(host for host in (0, 1, 2) if host != client.source)
    cluster.attempt("host", "drain", leaving, "--wait", "0s")
    wait_for(lambda: SHUT in cluster.members(session), "the first bystander to be invited", every=0.2)
    cluster.start(HEALTHY)
    drained = cluster.attempt("host", "drain", leaving, "--wait", "35s")
    demand(drained.status == 0, f"host {HEALTHY} has been idle and in range for 35 s, and {drained.text}")


def hand_over(are_shut):
    """The next two hosts to rise can get no base, and host 5 is healthy."""
    windows = [(-10, SETS_AT_S)] * 3 + [(5, 400), (5, 300), (10, 250)]
    cluster = Cluster(6, sky_of(windows), has_network=True, start=False)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.stream(5, apps.note("a note"))
    if are_shut:
        shut_bulk_ports(cluster, 3, 4)
    cluster.start(3, 4)
    wait_for(lambda: {3, 4} <= set(cluster.members(session)), "both to be invited", every=0.2)
    cluster.start(5)
    sleep_until(cluster.epoch + SETS_AT_S + 3)
    demand(client.is_served(25), f"host 5 is idle and in range, and nothing was served for 25 s after the source set: {client}")


@case("H1180", seconds=55)
def from_a_drain():
    drain_a_follower(is_shut=True)


@case("H1180", seconds=55)
def from_a_handover():
    hand_over(are_shut=True)


@case("H1180")
def control():
    drain_a_follower(is_shut=False)


@case("H1180", seconds=30)
def control_of_the_handover():
    hand_over(are_shut=False)

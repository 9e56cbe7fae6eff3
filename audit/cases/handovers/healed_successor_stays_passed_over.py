"""Hosts 0 to 3 set together, and only host 4 stays. No base reaches it until 20 s before the last of them sets.

A host that is capable and in range must then be seeded, and take the session by a planned handover.
"""

import itertools

from closed_bulk_port_hides_a_live_host import shut_bulk_ports
from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, say, sky_of, sleep_until
from steady_turns_of_70_ms_are_never_hot import longest_gap

SUCCESSOR, HEALS_AT_S, SETS_AT_S = 4, 24, 44


def hand_over(has_a_fault):
    windows = [(-10, SETS_AT_S)] * 4 + [(-10, 400)]
    cluster = Cluster(5, sky_of(windows), has_network=True, start=False)
    cluster.start(0, 1, 2, 3, "t0")
    _, client = cluster.serve("notes", apps.notes(8))
    client.stream(20, apps.note("a note"))
    links = [(FIRST_HOST + one, FIRST_HOST + other) for one, other in itertools.permutations(cluster.hosts, 2)]
    if has_a_fault:
        shut_bulk_ports(cluster, SUCCESSOR)
        cluster.start(SUCCESSOR)
    sleep_until(cluster.epoch + HEALS_AT_S)
    cluster.network.impose(links, only_bulk=True, mbit=12, queue_s=0.1)
    if not has_a_fault:
        cluster.start(SUCCESSOR)
    sleep_until(cluster.epoch + SETS_AT_S + 1)
    client.must_be_served()
    say([(round(at - cluster.epoch, 1), host) for at, *_, host in client.record.of("moved")])
    gap = longest_gap(client, cluster.epoch + HEALS_AT_S)
    demand(not client.refusals(), f"20 s after the fault had ended, the client waited for {gap:.1f} s: {client}")


@case("T1443", seconds=55)
def after_its_link_has_healed():
    hand_over(has_a_fault=True)


@case("T1443", seconds=50)
def control():
    hand_over(has_a_fault=False)

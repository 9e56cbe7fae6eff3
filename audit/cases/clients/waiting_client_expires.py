"""A client that stays connected, and is told to wait for room, has not been away, and must not expire."""

import time

from harness import Cluster, apps, case, demand, wait, wait_for


@case("O35", seconds=20)
def after_half_a_second():
    cluster = Cluster(4)
    session, first = cluster.serve("s", apps.probe(limits='client_expiry = "6s"'))
    for each in [first, *(cluster.client(session, number) for number in range(1, 16))]:
        each.must_be_served(b"hello")
    rival = cluster.client(session, 16)
    wait_for(lambda: rival.refusal == "too_many_clients", "the refusal")
    first.leave()
    time.sleep(0.5)
    first.come_back()
    wait(lambda: first.ending, 12)
    demand(not first.ending, f"away for 0.5 s, and then connected: {first}")

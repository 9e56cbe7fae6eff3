"""`status`, `list` and `show` say what a session waits for. This one has no service, and waits for a host to rise."""

import time

from harness import Cluster, apps, case, demand, sky_of, wait_for


def in_a_gap(restarts):
    cluster = Cluster(4, sky_of([(-10, 15)] * 3 + [(600, 9000)]))
    session, _ = cluster.serve("job", apps.echo())
    wait_for(lambda: cluster.state(session) == "out-of-range", "the crew to set", every=0.2)
    if restarts:
        cluster.restart(*cluster.hosts)
        wait_for(lambda: cluster.state(session) in ("unconfirmed", "out-of-range"), "the recovery", every=0.2)
    # Objections and the service are given 3 s in all.
    time.sleep(10)
    waits_for = wait_for(lambda: cluster.show(session).get("waits_for"), "the session's state", every=0.2)
    demand("in range" in waits_for, f"with no service, and no host in range, the session is said to wait for {waits_for}")


@case("O1273", seconds=30)
def after_a_power_cut():
    in_a_gap(restarts=True)


@case("O1273", seconds=30)
def control():
    in_a_gap(restarts=False)

"""`host drain` must not say that a host may be stopped while a recovery needs its log.

All three hosts of a session lose power. Two come back, and the session waits for the third.
"""

import time

from harness import Cluster, apps, case, demand, wait_for


@case("O8")
def after_a_power_cut():
    cluster = Cluster()
    session, client = cluster.serve("turbine", apps.probe())
    client.must_be_served(*[b"note"] * 100)
    cluster.kill(*cluster.hosts)
    cluster.start(0, 1)
    time.sleep(3)
    wait_for(lambda: cluster.state(session) == "recovering", "the session to be recovering")
    drain = cluster.attempt("host", "drain", 0, "--wait", "10s")
    demand(drain.status != 0, f"`host drain 0` succeeded while the session needed its log: {drain.text}")
    return drain.text

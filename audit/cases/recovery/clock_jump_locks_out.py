"""Hosts must serve again by themselves once their clocks are right again.

Their common source of time is wrong for 5 s, by 400 days, and host 2 restarts meanwhile.
"""

import time

from harness import Cluster, apps, case, demand


def check(wrong_by_days):
    cluster = Cluster(steppable_clocks=True)
    session, client = cluster.serve("turbine", apps.probe())
    client.must_be_served()
    time.sleep(2)
    for host in cluster.hosts:
        cluster.step_clock(host, wrong_by_days * 86400)
    cluster.kill(2)
    cluster.start(2, may_refuse=True)
    time.sleep(5)
    for host in cluster.hosts:
        cluster.step_clock(host, 0)

    time.sleep(45 if wrong_by_days else 0)
    # Which hosts take the wrong time, and so whether the session is among what they refuse, is a race.
    faulty = cluster.attempt("status").text.count(" faulty ")
    is_served = cluster.client(session, 1).is_served(10)
    demand(
        is_served and not faulty,
        f"45 s after the clocks were put right, {faulty} of 3 hosts refuse the operator. A new token is served: {is_served}",
    )


@case("H12", seconds=65)
def for_five_seconds():
    check(wrong_by_days=400)


@case("H12")
def control():
    check(wrong_by_days=0)

"""One host's wrong clock must not end clients whose tokens are good.

All three hosts restart with their disks. One is up 5 s before the others, and its clock is 40 days fast.
"""

import time

from harness import Witness, case, demand, mixed_cluster


def check(fast_by_days):
    cluster = mixed_cluster(steppable_clocks=True)
    load = Witness(cluster)
    time.sleep(2)
    cluster.kill(*cluster.hosts)
    cluster.step_clock(0, fast_by_days * 86400)
    cluster.start(0)
    time.sleep(5)
    cluster.start(1, 2)
    time.sleep(5)
    errors = [told["code"] for client in load.clients for *_, told in client.record.of("error")]
    demand(not errors, f"clients whose tokens are good for 30 days were ended with {errors}")
    demand(load.clients[0].is_served(20), f"the session did not reopen: {load.clients[0]}")


@case("O17")
def first_host_up_is_fast():
    check(fast_by_days=40)


@case("O17")
def control():
    check(fast_by_days=0)

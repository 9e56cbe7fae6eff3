"""A recovery gives a dead bystander 2 s to object. Planned handovers meanwhile must not make it wait afresh.

One is enough to break promise 17, but only at the worst moment. So here the sky forces one every 1.6 s for a while.
"""

import time
from itertools import pairwise

from harness import Cluster, apps, case, demand, need, sky_of, sleep_until

POWER_BACK_S, STAY_S, FOR_EVER_S = 15, 1.6, 100_000


def recover(stays):
    sets = [POWER_BACK_S + 2 + STAY_S * count for count in range(stays)] + [FOR_EVER_S] * (4 - stays)
    windows = [(-10, sets[0])] * 3 + [(min(end, 1000) - 1, following) for end, following in pairwise(sets)]
    cluster = Cluster(7, sky_of([*windows, (-10, 1)]), start=False)
    alive = cluster.hosts[:6]
    cluster.start(*alive, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.must_be_served()
    client.leave()
    token = cluster.token(session, 1)
    cluster.kill(*alive)
    need(time.time() < cluster.epoch + POWER_BACK_S, "the set-up took too long")
    sleep_until(cluster.epoch + POWER_BACK_S)
    cluster.start(*alive)
    began = time.time()
    cluster.client(session, 1, token=token).must_be_served()
    took = time.time() - began
    demand(took <= 5, f"reopening took {took:.1f} s")
    return f"{took:.1f} s"


@case("R141", seconds=25, cores=1)
def control():
    recover(stays=0)


@case("R141", seconds=25, cores=1)
def amid_planned_handovers():
    recover(stays=3)

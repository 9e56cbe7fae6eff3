"""A client that never joined must not be able to stop a recovery for everyone.

Two hosts, one of them the source, restart with their disks. Client 7 has a token, and claims one input.
"""

import time

from harness import Cluster, apps, case, demand, say


def is_served_again(with_stranger):
    cluster = Cluster()
    session, honest = cluster.serve("turbine", apps.probe())
    honest.must_be_answered(*(b"x%d" % number for number in range(100)))
    stranger = cluster.client(session, 7, is_away=True)
    down = [honest.source, (honest.source + 1) % 3]
    cluster.kill(*down)
    if with_stranger:
        stranger.served, stranger.acknowledged, stranger.offered = True, 1, 1
        stranger.come_back()
    time.sleep(1)
    cluster.start(*down)
    is_served = honest.is_served(15)
    say(f"the session is {cluster.state(session)}: {honest}")
    cluster.kill(*cluster.processes)
    return is_served


@case("R15", seconds=35)
def by_claiming_an_input():
    # The stranger must be heard before the honest client has confirmed the log, which is a race.
    for recovery in range(1, 13):
        demand(
            is_served_again(with_stranger=True),
            f"a client that never joined stopped the session for everyone, in recovery {recovery}",
        )


@case("R15")
def control():
    demand(is_served_again(with_stranger=False), "the session did not come back")

"""A session with no hot follower must not take the memory that another needs to grow.

One host is in range and the others interpret, so they fall behind a busy session. Its 16 MiB, the other's 24 and 24 for a cut fit in 72.
"""

import time

from growth_takes_anothers_room import grower
from harness import Cluster, apps, case, demand, sky_of


def check(followers):
    sky = sky_of([(-10, 100_000), (-100, -10), (-100, -10)])
    cluster = Cluster(sky=sky, engines=["cranelift", followers, followers], tables="[limits]\nmemory_mib = 72")
    _, busy = cluster.serve("busy", apps.noisy_spinner(16))
    _, other = cluster.serve("other", grower(24, 1))
    busy.stream(10, apps.steps(apps.steps_a_second(busy) / 40))
    time.sleep(5)
    demand(other.answer_to(20, b"grow"), f"a growth that fits is not served: {other}")


@case("T17", seconds=15, cores=3)
def beside_a_session_with_no_hot_follower():
    check(followers="pulley")


@case("T17", seconds=15, cores=3)
def control():
    """The followers compile, and so keep up."""
    check(followers="cranelift")

"""A host whose disk for bases is full must not take a voter's place and keep it without a base.

That host is the one which placement likes best. A follower is killed, and another host is idle.
"""

import time

from harness import Witness, case, demand, disks, machine, mixed_cluster, sky_of, wait


def check(is_full):
    sets = [90000, 90000, 90000, 99000, 5000]
    cluster = mixed_cluster(5, sky_of([(-10, end) for end in sets]), start=False)
    machine.mount(cluster.data(3) / "bases", 200)
    cluster.start(0, 1, 2, "t0")
    load = Witness(cluster)
    if is_full:
        disks.fill(cluster.data(3) / "bases")
    victim = load.followers[0]
    cluster.start(3, 4)
    time.sleep(5)
    cluster.kill(victim)
    time.sleep(2)
    demand(
        wait(lambda: len(cluster.with_a_base(load.session)) >= 3, 60, every=1),
        f"after 60 s only hosts {cluster.with_a_base(load.session)} of the members {sorted(cluster.members(load.session))} "
        f"have a base, and the full host's /health is {cluster.page(3, 'health')[0]}",
    )


@case("H9", seconds=75)
def of_the_best_spare():
    check(is_full=True)


@case("H9")
def control():
    check(is_full=False)

"""A bit flips in the source's memory, and no turn reads it until the source has seeded the replacement of a lost follower.

Those two then agree, and the other follower alone is right. It must keep its state, and the wrong one must not go on serving.
"""

from dead_hosts_objection_stands import APP, flip_a_bit, trim_all_so_far, with_failing_memory
from forwarder import FIRST_HOST
from harness import apps, case, demand, wait, wait_for

SPARE = 3


def seed_from_the_source(is_damaged):
    cluster = with_failing_memory(4, has_network=True)
    cluster.start(0, 1, 2, *cluster.terminals)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    trim_all_so_far(cluster, session, client)
    source = client.source
    right, lost = (host for host in (0, 1, 2) if host != source)
    if is_damaged:
        flip_a_bit(cluster, source)
    cluster.network.impose([(FIRST_HOST + right, FIRST_HOST + SPARE)], only_bulk=True, loss=1)
    cluster.start(SPARE)
    cluster.kill(lost)
    wait_for(lambda: cluster.with_a_base(session) == sorted([source, right, SPARE]), "the crew to be repaired")
    client.send(b"this reads the bit")
    has_diverged = lambda: any("Diverged" in cluster.log(host) for host in cluster.hosts)
    if is_damaged:
        wait_for(has_diverged, "the divergence")
    client.stream(10, b"later")
    return client


@case("R1322", seconds=20, cores=1)
def after_a_repair():
    client = seed_from_the_source(is_damaged=True)
    is_wrong = lambda: int.from_bytes(client.outputs()[-1], "little") >> 40
    demand(wait(client.refusals, 10) or not is_wrong(), f"the damaged state goes on serving: {client}")
    demand(not (client.is_served(5) and is_wrong()), f"the damaged state serves again: {client}")


@case("R1322", cores=1)
def control():
    client = seed_from_the_source(is_damaged=False)
    demand(client.is_served(10), f"the session has stopped: {client}")

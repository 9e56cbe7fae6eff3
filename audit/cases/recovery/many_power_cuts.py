"""After any number of power cuts that lost nothing, a host can still be drained.

A quiet session makes a base after its first recovery, and needs no other. Every host is then killed and started again,
each time with its own disk, and each recovery is confirmed by the client and followed by an answered input.
"""

import time

from harness import Cluster, apps, case, demand, wait_for


def check(cuts):
    cluster = Cluster(4, keys="protocol.least_log_mib = 1")
    session, client = cluster.serve("notes", apps.notes())

    def cut_the_power():
        cluster.restart(*cluster.hosts)
        client.must_be_answered(b"hello")
        cluster.wait_until_whole(session)

    cut_the_power()
    for _ in range(40):
        client.must_be_answered(bytes(60_000))
    wait_for(lambda: all(each["base"] and each["base"]["index"] for each in cluster.members(session).values()), "bases")
    time.sleep(2)
    for _ in range(cuts):
        cut_the_power()
    follower = next(host for host in cluster.members(session) if host != client.source)
    drain = cluster.attempt("host", "drain", follower, "--wait", "30s")
    crew = sorted(set(cluster.with_a_base(session)) - {follower})
    demand(drain.status == 0, f"the drain never ends, although hosts {crew} have the session: {drain.text}")


@case("R34", seconds=45)
def eighteen():
    check(18)


@case("R34")
def control():
    check(10)

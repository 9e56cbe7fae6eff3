"""An input must not be acknowledged while only the source could rebuild the session.

Both followers come back with empty disks, one after the other, and each votes again before the next fault. The state is
of full size, and the links are as thin as those of plane-pass.toml. Then the source vanishes.
"""

import time

from harness import Cluster, apps, case, demand, need, still_sky, wait, wait_for


@case("R5", seconds=50, memory_gib=4)
def two_emptied_followers():
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 180"))
    session, client = cluster.serve("notes", apps.notes(256))
    client.stream(100, b"input")
    wait_for(lambda: client.acknowledged > 200, "200 inputs")
    source = client.source

    for host in cluster.hosts:
        if host == source:
            continue
        before = cluster.voters(source)
        cluster.restart(host, emptied=True)
        if not wait(lambda: cluster.voters(source) not in (None, before), 40):
            return f"host {host} did not vote again without a base"
        acknowledged = client.acknowledged
        if not wait(lambda: client.acknowledged > acknowledged + 20, 5):
            return "nothing was acknowledged while a base was missing"
    if cluster.with_a_base(session) != [source]:
        return "a second host had a base whenever inputs were acknowledged"

    acknowledged = client.acknowledged
    time.sleep(1)
    at_risk = client.acknowledged - acknowledged
    need(cluster.with_a_base(session) == [source], "a base arrived too soon")
    if not at_risk:
        return "nothing was acknowledged while only the source had a base"

    cluster.restart(source, emptied=True)
    time.sleep(0.5)
    acknowledged = client.acknowledged
    demand(
        wait(lambda: client.acknowledged > acknowledged, 30),
        f"{acknowledged} inputs were lost with the source, and {at_risk} or more had been acknowledged while only it "
        f"had a base. The client is told {client.refusal}",
    )

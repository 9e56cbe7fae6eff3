"""A session that the last release has served must load under this build with the same limits.

Every host has `memory_mib = 64`. Under the last release a headset is away while the app broadcasts 27 MB, and then returns and
confirms it all. The session then needs half a MiB. The hosts are restarted with this build, one at a time.
"""

import os

from cluster_one_process_at_a_time import RELEASED
from harness import Cluster, apps, case, demand, expected_to_fail, machine, need, wait_for

BURSTS, OUTPUTS, OUTPUT_BYTES = 28, 16, 60_000
RESUME_S = 15


def check(*, is_headset_away: bool) -> None:
    need(os.path.exists(RELEASED), f"there is no {RELEASED}; run `.ci/run released`")
    own, os.environ["STATITE"] = machine.statite(), RELEASED
    cluster = Cluster(tables="[limits]\nmemory_mib = 64")
    session, client = cluster.serve("job", apps.probe())
    headset = cluster.client(session, 1)
    headset.must_be_served()
    if is_headset_away:
        headset.leave()
    for burst in range(1, BURSTS + 1):
        client.must_be_served(apps.broadcast(OUTPUTS, OUTPUT_BYTES))
        wait_for(lambda burst=burst: is_headset_away or headset.output_count > burst * OUTPUTS, "the headset to keep up")
    headset.come_back()
    wait_for(lambda: headset.output_count > BURSTS * OUTPUTS, "the headset to get its outputs")
    headset.must_be_served()

    os.environ["STATITE"] = own
    for host in cluster.hosts:
        client.must_be_served()
        cluster.wait_until_whole(session)
        cluster.restart(host)
    demand(
        client.is_served(RESUME_S),
        f"a session with no outputs left to keep is {cluster.state(session)} {RESUME_S} s after the last host was upgraded. "
        f"Host 0 says: {cluster.log(0).splitlines()[-1][-130:]}",
    )


@case("T3462", seconds=30)
@expected_to_fail("a session with no outputs left to keep")
def after_the_headset_has_returned() -> None:
    check(is_headset_away=True)


@case("T3462", seconds=15)
def control() -> None:
    check(is_headset_away=False)

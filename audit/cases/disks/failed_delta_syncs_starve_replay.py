"""A follower is frozen for 15 s, and its bulk links are down, so that it can get no pages.

It has all the log, and needs only a quarter of a core to keep up. So it must become hot again, by replay.
"""

import re
import time

from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, say, wait

INPUTS_A_SECOND, SHARE_OF_A_CORE, FROZEN_S = 100, 0.27, 15


def catch_up(tables=""):
    cluster = Cluster(3, has_network=True, tables=tables)
    session, client = cluster.serve("turbine", apps.spinner())
    client.stream(INPUTS_A_SECOND, apps.steps(apps.steps_a_second(client) * SHARE_OF_A_CORE / INPUTS_A_SECOND))
    # Hosts choose by the load that they have measured.
    time.sleep(4)
    behind = next(host for host in cluster.hosts if host != client.source)
    links = [(FIRST_HOST + behind, FIRST_HOST + host) for host in cluster.hosts if host != behind]
    cluster.network.impose(links + [link[::-1] for link in links], only_bulk=True, loss=1)
    cluster.freeze(behind)
    time.sleep(FROZEN_S)
    cluster.thaw(behind)

    def is_hot():
        members = cluster.members(session)
        own, end = members.get(behind, {}), max((it["committed"] for it in members.values()), default=0)
        return own.get("lag_ms") is not None and own["lag_ms"] < 200 and own["committed"] > end - INPUTS_A_SECOND

    has_caught_up = wait(is_hot, 45, every=1)
    log = cluster.log(behind)
    say("it was behind by", re.findall(r"DeltaSyncing.*behind: (\d+)", log)[::4], "s")
    demand(has_caught_up, f"after 45 s the follower has not caught up, and {log.count('made no delta sync')} delta syncs failed")


@case("T1592", seconds=75, cores=8)
def by_default():
    catch_up()


@case("T1592", seconds=35, cores=8)
def control():
    """The same faults, on hosts that try no delta sync."""
    catch_up('[protocol]\ncatch_up = "replay"')

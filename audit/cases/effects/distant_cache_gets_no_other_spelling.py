"""H918 for a cache that ignores queries, and takes a while to answer. A plain power cut must not look like a rollback."""

import time

from cached_position_disputes_a_recovery import CachedService, without_query
from harness import Cluster, apps, case, demand, wait_for


def power_cut(answer_s):
    cluster, asked = Cluster(), []
    service = CachedService(cluster, 120, (), lambda path: (asked.append(path), time.sleep(answer_s), without_query(path))[-1])
    for name, effects in ("busy", 3), ("quiet", 1):
        session, client = cluster.serve(name, apps.probe(service.url))
        client.must_be_served(*[b"E"] * effects)
        wait_for(lambda: len(apps.answered_effects(client)) == effects, "the answers")
        cluster.restart(*cluster.hosts)
        state = wait_for(lambda: (it := cluster.state(session)) in ("serving", "disputed") and it, "the recovery", every=0.3)
        demand(state == "serving", f"a session with whole disks is `disputed`. Hosts asked for {asked}")
        cluster.operate("session", "close", session)


@case("H1621", seconds=25)
def it_answers_in_500_ms():
    power_cut(0.5)


@case("H1621")
def control():
    power_cut(0)

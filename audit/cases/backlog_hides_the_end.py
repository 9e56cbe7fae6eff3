"""Every acknowledged input must be accounted for, and every final state compared, on hosts that have fallen behind.

This is dense.toml scaled down, on two cores that cannot carry it.
"""

import os

from harness import advisory, case, demand, scenarios


@case("K7", seconds=100, cores=2, memory_gib=8)
@advisory("how far the hosts fall behind depends on the machine")
def dense_on_two_cores():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    report = scenarios.real_run(
        scenarios.SCENARIOS / "dense.toml", "duration=30s", "faults=[]", "sessions[0].count=9", "sessions[1].count=3",
        "load.state_mib=8", "load.ring_mib=1", "load.hot_mib=1", "load.compute_us=40", "lab.poll=false",
    )
    for promise in ("acknowledged_means_kept", "no_divergence"):
        demand(not scenarios.broken(report, promise), f"{promise} is broken: {scenarios.broken(report, promise)}")
        demand(promise not in report["untested"], f"{promise} could not be checked")

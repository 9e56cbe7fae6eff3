"""Every acknowledged input must be accounted for, and every final state compared, on hosts that have fallen behind.

This is dense.toml scaled down, on two cores that cannot carry it.
"""

import os

from harness import advisory, case, demand, scenarios


def every_input_is_accounted_for(report):
    for promise in ("acknowledged_means_kept", "no_divergence"):
        demand(not scenarios.broken(report, promise), f"{promise} is broken: {scenarios.broken(report, promise)}")
        demand(promise not in report["untested"], f"{promise} could not be checked")


@case("K7", seconds=90)
def a_minute_behind():
    """Every host is held to an eighth of the load, so the last input is served over a minute after it was due."""
    report = scenarios.real_run(
        scenarios.SCENARIOS / "smoke.toml", "duration=10s", "faults=[]", "expect.faults=0", "expect.handovers=0", "expect.no_refusal=false",
        "expect.handovers_per_session=0", "sky.speedup=1", "sessions[0].mix={}", "load.video_rate=0", "load.telemetry_rate=1600",
        "hosts.capped=[{hosts=[0, 1, 2, 3, 4, 5], turns_per_s=200}]",
    )
    every_input_is_accounted_for(report)
    demand(report["inputs"]["served"] == report["inputs"]["offered"], f"the lab left early: {report['inputs']}")


@case("K7", seconds=300, cores=2, memory_gib=8)
@advisory("how far the hosts fall behind depends on the machine")
def dense_on_two_cores():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    report = scenarios.real_run(
        scenarios.SCENARIOS / "dense.toml", "duration=30s", "faults=[]", "sessions[0].count=9", "sessions[1].count=3",
        "load.state_mib=8", "load.ring_mib=1", "load.hot_mib=1", "load.compute_us=40", "lab.poll=false",
    )
    every_input_is_accounted_for(report)

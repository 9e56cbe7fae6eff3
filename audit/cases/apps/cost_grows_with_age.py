"""Link bytes and disk must grow by at most 10% over a session's handovers.

This is long-haul-ageing.toml with an eighth of the state, a faster sky and no faults, so that it ages in three minutes.
"""

from harness import advisory, case, demand, need, scenarios


@case("T9", seconds=190, cores=3, memory_gib=4)
@advisory("it is scaled down, and its sky is too fast for a busy machine")
def scaled_down():
    report = scenarios.real_run(
        scenarios.SCENARIOS / "long-haul-ageing.toml", "duration=170s", "sky.speedup=70", "sessions[0].count=1", "faults=[]",
        "load.state_mib=32", "load.ring_mib=4", "load.hot_mib=1", "lab.poll=false",
    )
    growth = report["growth"]
    need(growth["link_bytes"], f"there were too few handovers: {report['handovers']}")
    demand(
        max(growth["link_bytes"], growth["disk"]) <= 1.1,
        f"link bytes grew by {growth['link_bytes']:.2f}, and disk by {growth['disk']:.2f}",
    )

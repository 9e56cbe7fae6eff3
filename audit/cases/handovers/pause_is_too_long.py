"""A planned handover must pause a session for at most 10 ms at the 95th percentile."""

from harness import advisory, case, demand, expected_to_fail, need, scenarios

SMALL = ["load.state_mib=8", "load.ring_mib=1", "load.hot_mib=1", "load.video_rate=50", "load.telemetry_rate=350", "lab.poll=false"]


@case("T10", seconds=50)
@expected_to_fail("far handovers paused for")
def far_handovers_by_default():
    """crossing.toml with one small session, a faster sky and the default `far_handovers`. Light time alone breaks the limit."""
    overrides = ['sky.far_handovers="plain"', "sky.speedup=12", "duration=45s", "sessions[0].count=1", *SMALL]
    pauses = scenarios.real_run(scenarios.SCENARIOS / "crossing.toml", *overrides)["far_pause_ms"]
    need(pauses["count"], "no planned handover was to a far host")
    demand(pauses["p95"] <= 10, f"{pauses['count']} far handovers paused for {pauses['p95']:.0f} ms at p95")


@case("T10", seconds=70, cores=4, memory_gib=10)
@advisory("only a quiet machine can keep the limit")
def near_handovers():
    report = scenarios.real_run(scenarios.SCENARIOS / "demo.toml", "lab.poll=false")
    pause, control = report["pause_ms"]["p95"], report["control_ms"]["p95"]
    demand(
        need(pause, "there was no handover") <= 10,
        f"the pause was {pause:.1f} ms at p95, and the control {control} ms",
    )

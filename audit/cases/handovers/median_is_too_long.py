"""The median input must be served within 3 ms of the floor that light time sets."""

import json

from harness import advisory, case, demand, machine, scenarios


@case("T13", seconds=50, cores=4, memory_gib=8)
@advisory("only a quiet machine can keep the limit")
def on_a_small_farm():
    overrides = ["duration=30s", "sessions[0].count=3", "sessions[1].count=1", "lab.poll=false"]
    median = scenarios.real_run(scenarios.SCENARIOS / "farm.toml", *overrides)["above_floor_ms"]["p50"]
    demand(median <= 3, f"the median was {median:.2f} ms above the floor")


@case("T1403", seconds=30, cores=2)
@advisory("only a quiet machine can keep the limit")
def with_hardly_any_load():
    median = scenarios.real_run(scenarios.SCENARIOS / "smoke.toml")["above_floor_ms"]["p50"]
    demand(median <= 3, f"the median was {median:.2f} ms above the floor")


@case("T1403")
def in_virtual_time():
    """The same scenario and limit, for each session. Syncs take 0.5 ms, and no thread waits for a core."""
    report = machine.new_directory("dry-run") / "report.json"
    scenarios.finished("dry-run", scenarios.SCENARIOS / "smoke.toml", "--json", report)
    median = max(each["median_above_floor_ms"] for each in json.loads(report.read_text())["sessions"])
    demand(median <= 3, f"the median was {median:.2f} ms above the floor")

"""A successor must be hot before its source sets, wherever the links have room for its base.

These are dry runs at loads under 1.
"""

from harness import case, demand, scenarios


@case("T8", seconds=20, cores=1)
def in_dry_runs():
    reports = [scenarios.finished("dry-run", "--draw", draw).output for draw in (100, 165, 180)]
    reports += [scenarios.dry_run("donors_flood_a_link.toml", f"load.state_mib={mib}") for mib in (5, 12)]
    late = {scenarios.figure(each, "load"): int(scenarios.figure(each, "late successors")) for each in reports}
    demand(not any(late.values()), f"successors were late. By load: {late}")

"""A successor must be hot before its source sets, wherever the links have room for its base.

These are dry runs at loads under 1.
"""

import re

from harness import case, demand, machine, scenarios


@case("T8", seconds=40, cores=1)
def in_dry_runs():
    reports = [scenarios.finished("dry-run", "--draw", draw).output for draw in (100, 165, 180)]
    reports += [scenarios.dry_run("donors_flood_a_link.toml", f"load.state_mib={mib}") for mib in (5, 12)]
    late = {scenarios.figure(each, "load"): int(scenarios.figure(each, "late successors")) for each in reports}
    demand(not any(late.values()), f"successors were late. By load: {late}")


@case("T8", seconds=3, cores=1)
def on_hosts_that_only_just_keep_up():
    """By replay and changed pages alone, the slowest took 4.4 s."""
    scenario = machine.PROJECT / "scenarios/slow-successor.toml"
    trace = scenarios.dry_run(scenario, "sessions[0].count=2", 'duration="60s"')
    demand(int(scenarios.figure(trace, "delta syncs")), "no copy was far enough behind to need a delta sync")
    seconds = re.findall(r"Hot { catch_up: ([\d.]+)s }", trace)
    demand(not seconds, f"copies took a second or more to be hot: {seconds}")

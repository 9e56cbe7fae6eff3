"""A successor must be hot before its source sets, wherever the links have room for its base.

These are dry runs at loads under 1.
"""

from drawn_skies_strand_sessions import with_thinner_links
from harness import case, demand, expected_to_fail, scenarios


@case("T8", seconds=20, cores=1)
def in_dry_runs():
    reports = [scenarios.finished("dry-run", "--draw", draw).output for draw in (100, 165, 180)]
    reports += [scenarios.dry_run("donors_flood_a_link.toml", f"load.state_mib={mib}") for mib in (5, 12)]
    late = {scenarios.figure(each, "load"): int(scenarios.figure(each, "late successors")) for each in reports}
    demand(not any(late.values()), f"successors were late. By load: {late}")


@case("T8", seconds=20, cores=1)
@expected_to_fail("successors were late after a loss")
def after_the_loss_of_a_host():
    scenario = with_thinner_links()
    for seed in range(1, 9):
        late = int(scenarios.figure(scenarios.finished("dry-run", scenario, "--seed", seed).output, "late successors"))
        demand(not late, f"{late} successors were late after a loss, with seed {seed}")

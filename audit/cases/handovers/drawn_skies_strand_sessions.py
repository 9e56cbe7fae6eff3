"""No session may be refused for good in a drawn scenario, and overload must be contained.

These are dry runs. What a draw does changes with the protocol, so each bug shows for as long as any of its draws fails.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import case, demand, expected_to_fail, machine, scenarios


def dry_runs(draws):
    with ThreadPoolExecutor(4) as pool:
        return dict(zip(draws, pool.map(lambda draw: scenarios.finished("dry-run", "--draw", draw), draws)))


def refusals(report):
    return int(scenarios.figure(report, "refusals").split(",")[0])


@case("T6", seconds=40, cores=3)
def served_throughout():
    refused = [draw for draw, run in dry_runs([77, 100, 180]).items() if refusals(run.output)]
    demand(not refused, f"sessions were refused in draws {refused}")


def demand_that_all_reopen(draws):
    figures = {draw: scenarios.figure(run.output, "refused for good") for draw, run in dry_runs(draws).items()}
    stranded = {draw: figure for draw, figure in figures.items() if not figure.startswith("0,")}
    demand(not stranded, f"sessions were refused for good. By draw: {stranded}")


@case("T6", seconds=60, cores=4)
def refused_for_good():
    demand_that_all_reopen([77, 100, 165])


def drawn_scenario(draw):
    trace = scenarios.finished("dry-run", "--draw", draw, "--trace").output
    return re.split(r"^ +\d+\.\d+ ", trace, maxsplit=1, flags=re.M)[0]


@case("T6", seconds=120, cores=10)
def followers_behind_full_links():
    """Without a limit on their appends in flight, about one seed in three fails."""
    scenario = machine.new_directory("draw") / "189.toml"
    scenario.write_text(drawn_scenario(189))
    seeds = (189, *range(1, 20))
    with ThreadPoolExecutor(10) as pool:
        runs = list(pool.map(lambda seed: scenarios.finished("dry-run", scenario, "--seed", seed), seeds))
    for seed, run in zip(seeds, runs, strict=True):
        figure = scenarios.figure(run.output, "refused for good")
        demand(figure.startswith("0,"), f"sessions were refused for good with seed {seed}: {figure}")


@case("T6", seconds=20, cores=1)
def log_fills_a_link():
    """The load is 0.87, but one session's log needs more than the widest link."""
    demand_that_all_reopen([2100])


@case("T6", seconds=20, cores=1)
def log_fills_a_link_to_a_plane_that_stays_within_reach():
    demand_that_all_reopen([30])


@case("T6", seconds=40, cores=4)
@expected_to_fail("overload was not contained")
def not_contained():
    missed = [draw for draw, run in dry_runs([30, 69, 180, 189]).items() if run.status]
    demand(not missed, f"overload was not contained in draws {missed}")


def is_seeded_from_old_plane(session, trace):
    return re.search(rf"{session} h[345]: Seeding {{ donor: HostId\([012]\)", trace)


@case("T11", seconds=20, cores=1)
def crowded_out_by_repairs():
    """One host is lost, and the load stays under 1."""
    trace = scenarios.finished("dry-run", "--draw", 188, "--trace").output
    # Hosts 0 to 2 are the old plane.
    arrivals = list(re.finditer(r"(site0-\d+) h[345]: fetched \d+ bytes, whole: true", trace))
    twice = {it[1] for it in arrivals if is_seeded_from_old_plane(it[1], trace[it.end() :])}
    demand(arrivals and not twice, f"of {len(arrivals)} bases, those of {sorted(twice)} crossed the thin links again")
    refusals = scenarios.figure(trace, "refusals")
    demand(refusals.split(",")[0].strip() == "0", f"repairs crowded out the successors' bases. Refusals: {refusals}")


def with_thinner_links():
    """Draw 186, with links that make its load 0.84 after the loss."""
    drawn = drawn_scenario(186)
    scenario = machine.new_directory("draw") / "186.toml"
    scenario.write_text(re.sub(r"^mbit = (.*)", lambda it: f"mbit = {float(it[1]) * 0.85}", drawn, flags=re.M))
    return scenario


@case("T11", seconds=50, cores=8)
def repairs_on_thinner_links():
    scenario = with_thinner_links()
    with ThreadPoolExecutor(8) as pool:
        runs = list(pool.map(lambda seed: scenarios.finished("dry-run", scenario, "--seed", seed), range(1, 9)))
    for seed, run in enumerate(runs, 1):
        count = refusals(run.output)
        demand(not count, f"sessions were refused after a repair, {count} times with seed {seed}")

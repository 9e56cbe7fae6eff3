"""Five milliseconds of jitter must not hold the relays of striped bases at their floor until sessions miss their window."""

from harness import case, scenarios


@case("T1", seconds=90, cores=4, memory_gib=8)
def over_three_links():
    scenarios.demand_no_refusal(scenarios.real_run("jitter_starves_relays.toml"))

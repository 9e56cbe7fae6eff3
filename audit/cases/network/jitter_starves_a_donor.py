"""Five milliseconds of jitter must not hold a donor at a fraction of an idle link until sessions miss their window."""

from harness import case, scenarios


@case("T1", seconds=90, cores=4, memory_gib=8)
def over_one_link():
    scenarios.demand_no_refusal(scenarios.real_run("jitter_starves_a_donor.toml"))

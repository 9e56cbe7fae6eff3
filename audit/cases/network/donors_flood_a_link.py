"""Many donors that start on one link at once must not keep its queue full until sessions are refused."""

from harness import advisory, case, demand, scenarios

SCENARIO = "donors_flood_a_link.toml"


@case("T2", seconds=120, cores=1)
def dry_runs():
    """What one run does changes with the protocol, so it takes many to show that none has a refusal."""
    for seed in (1, 2, 3, 4):
        for state_mib in (4, 5, 6, 8):
            report = scenarios.dry_run(SCENARIO, f"load.state_mib={state_mib}", f"seed={seed}")
            refusals = int(scenarios.figure(report, "refusals").split(",")[0])
            demand(
                not refusals,
                f"sessions were refused with no fault, {refusals} times at a load of {scenarios.figure(report, 'load')} "
                f"with seed {seed}",
            )


@case("T2", seconds=90, cores=5, memory_gib=8)
@advisory("its outcome depends on how busy the machine is")
def real():
    scenarios.demand_no_refusal(scenarios.real_run(SCENARIO, "load.state_mib=5"))

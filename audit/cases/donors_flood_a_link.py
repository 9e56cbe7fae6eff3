"""Many donors that start on one link at once must not keep its queue full until sessions are refused."""

from harness import advisory, case, demand, expected_to_fail, scenarios

SCENARIO = "donors_flood_a_link.toml"


@case("T2", seconds=30, cores=1)
@expected_to_fail("sessions were refused with no fault")
def dry_runs():
    """These are deterministic."""
    refusals = {}
    for state_mib in (4, 8):
        report = scenarios.dry_run(SCENARIO, f"load.state_mib={state_mib}")
        refusals[scenarios.figure(report, "load")] = int(scenarios.figure(report, "refusals").split(",")[0])
    demand(not any(refusals.values()), f"sessions were refused with no fault. Refusals by load: {refusals}")


@case("T2", seconds=90, cores=5, memory_gib=8)
@advisory("its outcome depends on how busy the machine is")
def real():
    scenarios.demand_no_refusal(scenarios.real_run(SCENARIO, "load.state_mib=5"))

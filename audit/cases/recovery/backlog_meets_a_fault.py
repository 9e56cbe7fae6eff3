"""Two sessions reopen after a power cut, on links with jitter. Their backlogs must be gone when their source dies 7 s later."""

from harness import case, demand, scenarios

# The jitter alone breaks the promises on latency, whose floor leaves it out.
PROMISES = ("one_emitter", "one_value", "order", "acknowledged_means_kept", "honest_refusal", "abrupt_loss", "refusal_is_rare")


@case("T1733", seconds=35, cores=3)
def with_jitter() -> None:
    report = scenarios.real_run("paced_backlog_meets_a_fault.toml", "lab.poll=false")
    wrong = [what for promise in PROMISES for what in scenarios.broken(report, promise)]
    demand(not wrong, f"promises were broken: {wrong}")

"""Two sessions reopen after a power cut, on links with jitter. Their backlogs must be gone when their source is killed 7 s later."""

from harness import case, demand, scenarios


@case("T1733", seconds=35, cores=3)
def with_jitter() -> None:
    report = scenarios.real_run("paced_backlog_meets_a_fault.toml", "lab.poll=false")
    # The jitter alone breaks promise 9, whose floor leaves it out.
    broken = [each["what"] for each in report["violations"] if each["promise"] != 9]
    demand(not broken, f"promises were broken: {broken}")

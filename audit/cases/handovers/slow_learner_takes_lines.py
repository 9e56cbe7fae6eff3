"""A slow learner skips its backlog by the lines that changed, and then serves the right answers."""

import json

from harness import case, demand, machine, scenarios

PROMISES = ("one_emitter", "one_value", "order", "acknowledged_means_kept", "no_divergence")


@case("T8", seconds=40, cores=2)
def on_real_hosts():
    out = machine.new_directory("run")
    scenarios.finished("run", machine.FILES / "slow_learner.toml", "--out", out)
    report = json.loads((out / "report.json").read_text())
    logs = "".join(path.read_text() for path in (out / "hosts").glob("*.log"))
    demand("made a delta sync by lines" in logs, "no learner took lines")
    demand("Diverged" not in logs, "a copy diverged")
    wrong = [what for promise in PROMISES for what in scenarios.broken(report, promise)]
    demand(not wrong, f"promises were broken: {wrong}")

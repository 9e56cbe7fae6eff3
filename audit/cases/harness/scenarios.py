"""Whole runs: scenarios in the lab or in virtual time, and the audit."""

import json
import subprocess
import sys

from . import machine
from .outcomes import demand, need, say

SCENARIOS = machine.PROJECT / "scenarios"


def finished(*words):
    """A status of 1 is a run that broke a promise, which is for the case to judge."""
    result = machine.attempt(*words)
    need(result.status in (0, 1), f"`statite {words[0]}` could not run: {result.errors[-300:]}")
    return result


def overriding(overrides):
    return [word for each in overrides for word in ("--set", each)]


def dry_run(scenario, *overrides):
    """The trace and the report, as text."""
    return finished("dry-run", machine.FILES / scenario, "--trace", *overriding(overrides)).output


def figure(report, name):
    """One line of a dry run's report."""
    lines = [line for line in report.splitlines() if line.startswith(name + "  ")]
    return need(lines, f"the report has no `{name}`")[0][len(name) :].strip()


def real_run(scenario, *overrides):
    """The run's report.json. `scenario` is a path, or a name in files/."""
    out = machine.new_directory("run")
    say(finished("run", machine.FILES / scenario, "--out", out, *overriding(overrides)).output)
    return json.loads((out / "report.json").read_text())


def broken(report, promise):
    return [each["what"] for each in report["violations"] if each["promise"] == promise]


def audit(flags):
    """The verdict of one run of ../../audit.py."""
    out = machine.new_directory("audit") / "out"
    program = [sys.executable, "-B", machine.PROJECT / "audit/audit.py", "local", out]
    subprocess.run([*program, "--statite", machine.statite(), "--net", str(machine.claim_net()), *flags.split()])
    need((out / "verdict.json").exists(), "the audit broke down")
    return json.loads((out / "verdict.json").read_text())


def demand_no_refusal(report):
    link = report["link"]
    demand(
        not report["sessions_refused"],
        f"{report['sessions_refused']} sessions were refused with no fault. The longest wait was "
        f"{report['latency_ms']['max'] / 1000:.1f} s, the busiest link was at most {link['peak_use']:.0%} full, "
        f"and full queues dropped {link['drops']['queue_full']} packets",
    )

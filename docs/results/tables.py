#!/usr/bin/env python3
"""Writes the tables of results from the reports that runs.toml lists.

Usage: tables.py [--check]

With --check it writes nothing, and exits 1 if a table is out of date.
"""
import json
import pathlib
import re
import sys
import tomllib

HERE = pathlib.Path(__file__).resolve().parent
TABLE = re.compile(r"(?<=<!-- Written by tables.py -->\n).*?(?=<!-- End of table -->)", re.DOTALL)
SAFETY = {"one_emitter", "one_value", "order", "acknowledged_means_kept", "effects_once",
          "no_divergence", "honest_refusal"}


def figure(report, key, part="p95", digits=1):
    value = (report.get(key) or {}).get(part)
    return "" if value is None else f"{value:,.{digits}f}"


def verdict(report):
    broken = sorted({violation["promise"] for violation in report["violations"]})
    names = (f"**{name}**" if name in SAFETY else name for name in broken)
    return "Passes" if report["passed"] else "Fails: " + ", ".join(names).replace("_", " ")


def row(run, folder):
    report = json.loads((HERE / run["folder"] / "report.json").read_text())
    served, offered = report["inputs"]["served"], report["inputs"]["offered"]
    return {
        "Run": f"[{run['title']}]({folder}{run['folder']})",
        "Commit": f"`{run['commit']}`",
        "Machines": report["machines"],
        "Inputs served": f"All {served:,}" if served == offered else f"{served:,} of {offered:,}",
        "Planned handovers": f"{report['handovers']['planned']:,}",
        "Pause p95, ms": figure(report, "pause_ms"),
        "Switch p95, ms": figure(report, "switch_ms"),
        "Control p95, ms": figure(report, "control_ms"),
        "Bare path p95, ms": figure(report, "bare_path_ms"),
        "Slowest resume, s": figure(report, "resume_s", "max", 2),
        "Refusals": report["refusals"],
        "µs per input": f"{report['cost_us_per_input']:.0f}",
        "Verdict": verdict(report),
    }


def table(rows, without=()):
    columns = [column for column in rows[0] if column not in without]
    lines = [columns, ["---"] * len(columns), *([str(it[column]) for column in columns] for it in rows)]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


runs = tomllib.loads((HERE / "runs.toml").read_text())["run"]
headlines = [row(run, "docs/results/") for run in runs if run.get("headline")]
tables = {
    HERE.parent.parent / "README.md": table(headlines, without={"Commit", "Switch p95, ms"}),
    HERE / "README.md": table([row(run, "") for run in runs]),
}
for page, text in tables.items():
    old = page.read_text()
    new, count = TABLE.subn(lambda _: text, old)
    if count != 1:
        sys.exit(f"{page} should have the markers of one table, and has {count}")
    if "--check" not in sys.argv:
        page.write_text(new)
    elif new != old:
        sys.exit(f"the table in {page} is out of date; run {sys.argv[0]}")

#!/usr/bin/env python3
"""Prints a run in a few lines: its figures, and what hosts were doing at its worst moments.

Usage: digest.py OUT_DIR [--brief]
"""
import collections
import csv
import json
import pathlib
import re
import sys

out = pathlib.Path(sys.argv[1])
report = json.loads((out / "report.json").read_text())


def show(figures, keys="p50 p95 p99 max"):
    values = ((figures or {}).get(key) for key in keys.split())
    return "/".join("-" if value is None else f"{value:.2f}" for value in values)


violations = report["violations"]
print("PASS" if report["passed"] else "FAIL", dict(collections.Counter(v["promise"] for v in violations)),
      f"seed {report['seed']} {report['duration_s']:.0f}s",
      "served {served}/{offered} handovers {planned}+{unplanned}".format(**report["inputs"], **report["handovers"]),
      "refusals", report["refusals"], "faults", report["faults"]["injected"])
print("pause", show(report["pause_ms"]), "control", show(report["control_ms"]), "hop", show(report["hop_ms"], "p50 max"),
      "above", show(report["above_floor_ms"], "p50 p99 p999 max"), "floor", show(report["latency_ms"], "floor"))
print("resume", report["resume_s"]["count"], show(report["resume_s"], "p50 max"),
      "catchup", show(report["catch_up_s"], "p50 max"), "cost", show(report, "cost_us_per_input"),
      "underload/cores/mem", show(report["usage"], "cost_under_load_us cores memory_per_state"),
      "stalls/h", show(report, "stalls_per_session_hour"))
print("lab late", show(report["lab"]["load_lateness_ms"], "p99 p999 max"),
      "emu", show(report["lab"]["emulator_lateness_ms"], "p99 p999 max"),
      "drops", {why: n for why, n in report["link"].get("drops", {}).items() if n})
print("switch", show(report.get("switch_ms")), "lab us/disk mib", show(report, "lab_us_per_input disk_mib_per_copy"),
      "lab cores", show(report["lab"], "cores"))
if report.get("far_pause_ms", {}).get("count") or report["link"].get("ground_growth"):
    print("far", report["far_pause_ms"]["count"], show(report["far_pause_ms"]), "early", show(report["far_early_pause_ms"]),
          "ground bytes", report["link"]["ground_bytes"], f"+{report['link']['ground_growth'] or 0:.2%}",
          "station us", show(report, "station_us_per_input"))
if "--brief" in sys.argv:
    sys.exit()

for violation in list({v["promise"]: v for v in violations}.values())[:4]:
    print("V", violation.get("session"), show(violation, "at_s"), violation["what"][:110])

events = [json.loads(line) for line in (out / "events.jsonl").open()]
sessions = {tuple(e["id"]): e["session"] for e in events if e["event"] == "created"}
notices = [e for e in events if e["event"] == "notice"]


def name(event):
    notice = event["notice"]
    if isinstance(notice, str):
        return notice
    (kind, detail), = notice.items()
    why = detail.get("why") if isinstance(detail, dict) else None
    return f"{kind}:{why}" if why else kind


ROUTINE = {"Duty", "Chose", "CrewProposed", "CrewChanged", "Retired", "SteppedDown", "Hot"}
print(*(f"{kind}={n}" for kind, n in collections.Counter(map(name, notices)).most_common() if kind not in ROUTINE))

slow = collections.defaultdict(float)
for log in (out / "hosts").glob("*.log"):
    for second, what, took in re.findall(r"T(\S{8})\S* .* a (sync|round) .* took=([\d.]+)ms", log.read_text()):
        slow[what, second] = max(slow[what, second], float(took))
for what in ("sync", "round"):
    worst = sorted((took for (kind, _), took in slow.items() if kind == what), reverse=True)
    print(f"seconds with a slow {what}: {len(worst)}", *(f"{took:.0f}" for took in worst[:8]))

seconds = [e for e in events if e["event"] == "second" and e["latency_ms"]["count"]]
for second in sorted(seconds, key=lambda e: -e["latency_ms"]["max"])[:3]:
    then = collections.Counter(name(e) for e in notices if 0 <= second["at_s"] - e["at_s"] < 1.3)
    print(f"S {second['at_s']:.1f}", show(second["latency_ms"], "p50 p99 max"),
          *(f"{kind}*{n}" for kind, n in then.most_common() if kind not in ROUTINE))

planned = [row for row in csv.DictReader((out / "handovers.csv").open()) if row["planned"] == "true" and row["pause_ms"]]
for row in sorted(planned, key=lambda row: -float(row["pause_ms"]))[:5]:
    at = float(row["at_s"])
    story = [f"{(e['at_s'] - at) * 1000:.0f}h{e['host']}{name(e)}" for e in notices
             if abs(e["at_s"] - at) < 0.6 and sessions.get(tuple(e["id"])) == int(row["session"])
             and name(e) not in {"Duty", "Chose", "SteppedDown", "CrewProposed"}]
    print(f"H {at:.1f}", "s{session} {from}>{to} {pause_ms} gap {gap_ms} hop {hop_ms}".format(**row), *story[:5])

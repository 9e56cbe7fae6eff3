#!/usr/bin/env python3
"""Runs a scenario, and says which threads its processor time went to.

    benches/threads/run.py scenarios/cost.toml --duration 60s [--set KEY=VALUE ...]

The report's cost leaves out the kernel's own threads, so work that moves there would look like a saving.
This samples every thread on the machine, from 15 s after the start for 10 s, so nothing else may be running.
"""
import collections, glob, json, os, re, subprocess, sys, tempfile, time

WARM_UP_S, WINDOW_S = 15, 10


def threads():
    """Nanoseconds run and times scheduled, for each thread."""
    found = {}
    for task in glob.glob("/proc/[0-9]*/task/*"):
        try:
            ran, _, scheduled = map(int, open(f"{task}/schedstat").read().split())
            name = re.sub(r"[-/:]?\d.*", "", open(f"{task}/comm").read().strip())
        except OSError:
            continue
        found[task] = (name, ran, scheduled)
    return found


def main():
    statite = os.environ.get("STATITE", "target/release/statite")
    with tempfile.TemporaryDirectory(dir=".") as out:
        run = subprocess.Popen([statite, "run", *sys.argv[1:], "--out", out], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(WARM_UP_S)
        before = threads()
        time.sleep(WINDOW_S)
        after = threads()
        run.wait()
        report = json.load(open(f"{out}/report.json"))

    inputs = report["inputs"]["served"] / report["duration_s"] * WINDOW_S
    ran, scheduled = collections.Counter(), collections.Counter()
    for task, (name, nanos, times) in after.items():
        _, nanos_before, times_before = before.get(task, (name, 0, 0))
        ran[name] += nanos - nanos_before
        scheduled[name] += times - times_before
    print("thread, us per input, times scheduled per input")
    print("; ".join(f"{name} {nanos / 1e3 / inputs:.1f} {scheduled[name] / inputs:.2f}" for name, nanos in ran.most_common(12)))
    for key in ["usage", "above_floor_ms", "latency_ms", "control_ms", "pause_ms", "switch_ms", "handovers", "inputs", "refusals",
                "lab_us_per_input", "disk_mib_per_copy", "passed", "cost_us_per_input"]:
        if report.get(key) is not None:
            print(key, re.sub(r'(\.\d\d)\d+|"', r"\1", json.dumps(report[key])))
    print(*{str(violation)[:140] for violation in report["violations"][:3]}, sep="\n")


main()

#!/usr/bin/env python3
"""Runs every kind of audit once against one binary, and sums up. Exits as audit.py does, or with 2 if a run broke down."""

import argparse
import json
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PLANS = {
    "attacks": "crews disks links restless bedlam blackouts crews all-old strays",
    "audit": "hostile disks links crews roaming writes gamble all-old all-empty",
    "loud": "majority peril endings",
}
RUNS = [(program, plan) for program, plans in PLANS.items() for plan in plans.split()]
# Runs are only ever added at the end, so that a seed keeps its meaning.
WITH_CELLS = [("audit", "satellites"), ("attacks", "satellites"), ("attacks", "bedlam"), ("attacks", "strays")]
RUNS = [(*each, 1, "") for each in RUNS + [("audit", "rebounds"), ("loud", "rebounds")]] + [(*each, 2, "") for each in WITH_CELLS]
LANGUAGES, FULL_SIZE = "--stories relapses commands scripts", "--state-mib 256 --sessions 1 --speedup 5 --duration 90"
RUNS += [
    ("audit", "crews", 1, "--amid upgrades"),
    ("audit", "restless", 1, "--amid upgrades"),
    ("audit", "disks", 1, "--amid changes clocks --duration 60"),
    ("audit", "crews", 1, "--amid changes upgrades --duration 60"),
    ("audit", "crossings", 1, "--duration 70"),
    ("audit", "relays", 1, "--duration 60"),
    ("audit", "backlogs", 1, ""),
    ("attacks", "overload", 1, ""),
    ("attacks", "crews", 1, LANGUAGES),
    ("attacks", "bedlam", 1, LANGUAGES),
    ("audit", "disks", 1, f"{FULL_SIZE} --amid upgrades"),
    ("audit", "crews", 1, FULL_SIZE),
]
REFERENCE = f"{FULL_SIZE} --reference"
RUNS += [
    ("audit", "disks", 1, REFERENCE),
    ("audit", "crews", 1, REFERENCE),
    ("audit", "rot", 1, REFERENCE),
    ("audit", "rot", 1, ""),
    ("audit", "mounts", 1, ""),
    ("audit", "jumps", 1, ""),
    ("audit", "memory", 1, "--rate 2000"),
    ("audit", "memory", 1, "--amid upgrades"),
    ("audit", "mounts", 1, "--amid changes --duration 60"),
    ("audit", "jumps", 1, "--amid upgrades"),
    ("audit", "satellites", 2, "--amid changes"),
    ("attacks", "rot", 1, ""),
    ("attacks", "mounts", 1, ""),
    ("attacks", "memory", 1, ""),
]
RUNS += [("disasters", "disasters", 1, f"--duration 120 {flags}") for flags in ["--still"] * 6 + ["--hosts 8"] * 3]
RUNS += [("disasters", "disasters", 1, "--duration 120 --still --state-mib 256")]
RUNS += [
    ("audit", "stripes", 1, "--duration 120 --sessions 2 --rate 500"),
    ("attacks", "pauses", 1, "--duration 120 --hosts 4 --still --await-repair"),
    ("audit", "disks", 1, f"{FULL_SIZE} --await-repair --amid upgrades"),
    ("audit", "crews", 1, f"{FULL_SIZE} --await-repair"),
]
RUNS += [
    ("audit", "stations", 1, "--at-stations 1 --duration 75"),
    ("audit", "stations", 1, "--at-stations 2 --duration 100 --amid changes clocks"),
    ("audit", "stations-and-hosts", 1, "--at-stations 1 --duration 100"),
    ("audit", "stations-and-hosts", 2, "--at-stations 2 --duration 100"),
    ("audit", "links", 1, "--at-stations 1 --duration 70"),
    ("audit", "crews", 1, "--at-stations 2"),
    ("attacks", "stations-and-hosts", 1, "--duration 70"),
]
RUNS += [
    ("audit", "tails", 1, "--at-stations 1 --hosts 3 --still --amid power"),
    ("audit", "crews", 1, "--at-stations 1 --duration 70 --amid power conflicts"),
    ("audit", "rebounds", 1, "--at-stations 1 --amid power"),
    ("audit", "stations-and-hosts", 1, "--at-stations 2 --duration 100 --amid power"),
    ("audit", "restless", 1, "--at-stations 1 --amid conflicts"),
    ("audit", "bedlam", 1, "--at-stations 2 --amid deltas upgrades"),
    ("audit", "stripes", 1, "--duration 120 --sessions 2 --rate 500 --amid deltas priority"),
    ("attacks", "restless", 1, "--at-stations 2 --amid deltas"),
]


def run(options, index):
    (program, plan, cells, flags), seed = RUNS[index], options.seed + index
    out, began = options.out / f"{program}-{plan}-{seed}", time.time()
    command = [sys.executable, HERE / f"{program}.py", "local", out, "--plan", plan, "--seed", seed]
    command += ["--statite", options.out / "statite", "--net", options.net + index]
    command += ["--hosts", 8] * (plan == "strays" and cells == 1) + ["--cells", cells]
    command += ["--duration", 100, "--sessions", 4] * (plan == "satellites") + flags.split()
    with open(f"{out}.log", "w") as log:
        print(*command, file=log, flush=True)
        subprocess.run(list(map(str, command)), stdout=log, stderr=log)
    if not (out / "verdict.json").exists():
        return print(f"{out.name}: broke down; see {out}.log", flush=True)
    verdict = json.loads((out / "verdict.json").read_text())
    counts = ", ".join(f"{len(verdict[key])} {key}" for key in ("faults", "wrong", "late"))
    print(f"{out.name}: {counts}, {time.time() - began:.0f} s", *verdict["wrong"], sep="\n    ", flush=True)
    if not (verdict["wrong"] or verdict["late"] or options.keep):
        shutil.rmtree(out)
    return verdict | {"program": program}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("statite", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, required=True, help="the first run's; each later one adds 1")
    parser.add_argument("--jobs", type=int, default=5)
    parser.add_argument("--net", type=int, default=161, help="the first run's; each later one adds 1")
    parser.add_argument("--only", choices=[*PLANS, "disasters"])
    parser.add_argument("--first", type=int, default=0, help="leave out the runs before this one")
    parser.add_argument("--keep", action="store_true", help="keep the records of runs that pass")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    # Hosts are started again and again, and a build meanwhile must not change what they run.
    shutil.copy(options.statite, options.out / "statite")
    chosen = [index for index, (program, *_) in enumerate(RUNS) if options.only in (None, program)]
    # The longest runs are the last, and start first.
    chosen = [index for index in reversed(chosen) if index >= options.first]
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = [verdict for verdict in pool.map(lambda index: run(options, index), chosen) if verdict]
    (options.out / "statite").unlink()

    promises, counts = defaultdict(Counter), defaultdict(Counter)
    for verdict in verdicts:
        counts[verdict["program"]].update(verdict["counts"] | verdict.get("reached", {}), runs=1, faults=len(verdict["faults"]))
        for promise, standing in verdict["promises"].items():
            promises[promise][standing] += 1
    for name, tally in (counts | promises).items():
        print(f"{name}: {json.dumps(tally)}")
    is_wrong, is_late = (any(verdict[key] for verdict in verdicts) for key in ("wrong", "late"))
    sys.exit(1 if is_wrong else 2 if len(verdicts) < len(chosen) else 3 if is_late else 0)


if __name__ == "__main__":
    main()

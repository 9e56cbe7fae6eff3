#!/usr/bin/env python3
"""Moves the same state with Statite and with QEMU's live migration, and prints a table.

It needs a release build, a C compiler for x86, and `qemu-system-x86_64` (Debian's qemu-system-x86).
It needs no root. journal/peers.md has the results, and says what differs between the two set-ups.
"""

import argparse
import csv
import itertools
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

import qemu

HERE = Path(__file__).resolve().parent
PAGES_PER_INPUT = 2


def move_session(directory, program, rate, mbit, seed):
    # Three times what the state takes at the link's full capacity.
    duration_s = 8 + round(3 * 256 * 8.4 / mbit)
    command = [program, "run", HERE / "move.toml", "--out", directory, "--duration", str(duration_s)]
    command += ["--seed", str(seed), "--set", f"sky.link_mbit={mbit}"]
    command += ["--set", f"load.telemetry_rate={rate // PAGES_PER_INPUT}"]
    ran = subprocess.run(command, capture_output=True, text=True)
    if ran.returncode not in (0, 1):
        raise RuntimeError(ran.stderr)

    report = json.loads((directory / "report.json").read_text())
    with open(directory / "handovers.csv") as rows, open(directory / "events.jsonl") as lines:
        handover = next((row for row in csv.DictReader(rows) if row["to"].lstrip("h") == "3"), None)
        seconds = [event for event in map(json.loads, lines) if event["event"] == "second"]
    began = report["faults"]["list"][0]["at_s"]
    ended = float(handover["at_s"]) if handover else seconds[-1]["at_s"]
    # The whole seconds around the move, with every log that any member was sent in them.
    first = max(index for index, second in enumerate(seconds) if second["at_s"] <= began)
    last = next((index for index, second in enumerate(seconds) if second["at_s"] >= ended), len(seconds) - 1)
    sent = sum(seconds[last][lane] - seconds[first][lane] for lane in ("live_bytes", "bulk_bytes"))
    served = [second["served"] for second in seconds[first : last + 1]]
    fewest = min(after - before for before, after in zip(served, served[1:]))

    result = {"finished": bool(handover) and report["passed"], "total_s": ended - began, "mib": sent / 2**20}
    result["work_in_worst_second"] = fewest * PAGES_PER_INPUT / rate
    if handover and handover["pause_ms"]:
        result["pause_ms"] = float(handover["pause_ms"])
    return result


def cell(results, key, digits):
    values = [result[key] for result in results if key in result]
    if not values:
        return "-"
    low, middle, high = (f"{value:.{digits}f}" for value in (min(values), statistics.median(values), max(values)))
    return middle if low == high else f"{middle} ({low} to {high})"


def main():
    ways = ["statite", *qemu.MODES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--statite", default=HERE / "../../target/release/statite", help="the binary")
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--mbit", nargs="+", type=int, default=[1000, 100])
    parser.add_argument("--rates", nargs="+", type=int, default=[4000, 16000], help="pages/s, in steps of 2,000")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=75, help="seconds after which QEMU has not finished")
    parser.add_argument("--accel", choices=["tcg", "kvm"], default="tcg", help="how QEMU runs its guest")
    options = parser.parse_args()

    print("| Mbit/s | Pages/s | Way | Finished | Pause, ms | QEMU's own figure | Total, s | Sent, MiB | Work in the worst second |")
    print("|---" * 9 + "|")
    for mbit, rate, way in itertools.product(options.mbit, options.rates, options.ways):
        results = []
        for seed in range(1, options.repeats + 1):
            with tempfile.TemporaryDirectory() as directory:
                if way == "statite":
                    results.append(move_session(Path(directory), options.statite, rate, mbit, seed))
                else:
                    results.append(qemu.move(Path(directory), way, rate, mbit, options.timeout, options.accel))
        finished = f"{sum(result['finished'] for result in results)} of {len(results)}"
        columns = [("pause_ms", 1), ("own_downtime_ms", 0), ("total_s", 1), ("mib", 0), ("work_in_worst_second", 2)]
        print("", mbit, rate, way, finished, *(cell(results, *column) for column in columns), "", sep=" | ", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs a scenario beside two probes, and prints what the machine did in each second with a stall.

Usage: stalls.py STATITE OUT_DIR SCENARIO [OPTIONS OF `statite run`]

One probe overwrites and syncs a sector of a file beside OUT_DIR, and the other only sleeps. Neither shares code with Statite,
so a stall that they meet too is the disk's or the machine's. As root, `perf` names who gave the disk large requests and discards.
"""

import json
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

Json = dict[str, Any]
STALL_MS = 10
PROBE_EVERY_S = 0.002
# When something began, by the monotonic clock, and how many ms it took.
Delay = tuple[float, float]


def probe(out: Path, name: str, stop: Event) -> None:
    step: Callable[[], object] = lambda: time.sleep(PROBE_EVERY_S)
    if name == "sync":
        file, sector = os.open(out / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC), mmap.mmap(-1, 4096)
        step = lambda: os.pwrite(file, sector, 0)
    delays = []
    while not stop.is_set():
        began = time.monotonic()
        step()
        delays.append((began, (time.monotonic() - began - (name == "sleep") * PROBE_EVERY_S) * 1000))
        time.sleep((name == "sync") * PROBE_EVERY_S)
    (out / f"{name}.json").write_text(json.dumps(delays))


def read_requests(trace: Path) -> list[tuple[float, str, int]]:
    """When each was queued, by whom and of what kind, and its bytes."""
    command = ["perf", "script", "-i", str(trace), "-F", "trace:comm,time,trace"]
    script = subprocess.run(command, capture_output=True, text=True, check=False)
    found = re.findall(r"(?m)^\s*([A-Za-z-]+).*? ([\d.]+): +\S+ (\w)\w* \d+ \+ (\d+)", script.stdout)
    return [(float(at), f"{thread}:{kind}", int(sectors) * 512) for thread, at, kind, sectors in found]


def worst(delays: list[Delay], start: float, end: float) -> Delay:
    return max((it for it in delays if it[0] < end and it[0] + it[1] / 1000 > start), key=lambda it: it[1], default=(start, 0))


def describe(requests: list[tuple[float, str, int]], start: float, end: float) -> str:
    sizes: Counter[str] = Counter()
    for at, who, size in requests:
        sizes[who] += size * (start <= at <= end)
    return " ".join(f"{who}={size / 1e6:.1f}" for who, size in sizes.most_common(4) if size)


def report(out: Path, began: float, stolen: list[tuple[float, float]], requests: list[tuple[float, str, int]]) -> None:
    events: list[Json] = [json.loads(line) for line in (out / "events.jsonl").open()]
    summary = json.loads((out / "report.json").read_text())
    syncs, sleeps = (json.loads((out / f"{name}.json").read_text()) for name in ("sync", "sleep"))
    median = summary["latency_ms"]["p50"]
    seconds = [it for it in events if it["event"] == "second" and (it["latency_ms"]["max"] or 0) > median + STALL_MS]
    print(f"median {median:.1f} worst {summary['latency_ms']['max']:.0f} stalls/h {summary['stalls_per_session_hour']:.0f}",
          f"in {len(seconds)} s; stolen {stolen[-1][1] - stolen[0][1]:.0f} s; MB {describe(requests, began, stolen[-1][0])}")
    for name, delays in (("sync", syncs), ("sleep", sleeps)):
        ordered = sorted(took for _, took in delays)
        spread = "/".join(f"{ordered[int(share * (len(ordered) - 1))]:.1f}" for share in (0.5, 0.99, 0.999, 1))
        print(name, "p50/p99/p99.9/max", spread, f"over 5 ms: {sum(took > 5 for took in ordered)}")
    print("second: ms over the median, worst sync, worst sleep, stolen; MB queued around that sync; notices")
    for second in sorted(sorted(seconds, key=lambda it: -it["latency_ms"]["max"])[:14], key=lambda it: it["at_s"]):
        start, end = began + second["at_s"] - 1.1, began + second["at_s"]
        (at, sync), lost = worst(syncs, start, end), [total for when, total in stolen if start - 0.1 <= when <= end + 0.1] or [0]
        told = [it.get("notice") or it.get("what") for it in events if start < began + it["at_s"] < end]
        names = Counter(next(iter(it)) if isinstance(it, dict) else it for it in told if it)
        print(f"{second['at_s']:.0f}: {second['latency_ms']['max'] - median:.0f} {sync:.0f} {worst(sleeps, start, end)[1]:.0f}",
              f"{(lost[-1] - lost[0]) * 1000:.0f};", describe(requests, at - 0.01, at + sync / 1000) + ";",
              *(name[:5] for name, _ in names.most_common(3)))


def main() -> None:
    if len(sys.argv) < 4 or (out := Path(sys.argv[2])).exists():
        sys.exit(f"{__doc__}\nOUT_DIR must not exist yet.")
    command = [sys.argv[1], "run", *sys.argv[3:], "--out", str(out)]
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    progress: Iterable[str] = lab.stderr or []
    trace, stop = Path("/dev/shm", f"{out.name}.trace"), multiprocessing.Event()
    if not any("offering load" in line for line in progress):
        sys.exit("the run ended before its load began; run it by itself to see why")
    began, stolen = time.monotonic(), []
    probes = [multiprocessing.Process(target=probe, args=(out, name, stop)) for name in ("sync", "sleep")]
    for each in probes:
        each.start()
    wanted = ["-qak", "monotonic", "-e", "block:block_bio_queue", "--filter", 'nr_sector >= 32 || rwbs ~ "D*" || rwbs == "W"']
    perf = shutil.which("perf") and subprocess.Popen(["perf", "record", "--no-buildid", *wanted, "-o", trace])
    load = threading.Thread(target=lambda: any("the load has ended" in line for line in progress))
    load.start()
    while load.is_alive():
        stolen.append((time.monotonic(), int(Path("/proc/stat").read_text().split()[8]) / 100))
        load.join(0.1)
    stop.set()
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
    lab.communicate()
    for each in probes:
        each.join()
    requests = read_requests(trace) if perf else []
    trace.unlink(missing_ok=True)
    (out / "requests.json").write_text(json.dumps({"began": began, "requests": requests}))
    report(out, began, stolen, requests)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs a scenario, and prints where the machine's time went and how long each phase of a handover took.

Usage: where.py [--perf] STATITE OUT_DIR SCENARIO [OPTIONS OF `statite run`]

Counters are read from /proc once a second while the load runs. `--perf` also samples stacks, which needs root and `perf`.
"""

import csv
import json
import math
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Totals = defaultdict[str, float]
LOAD_BEGINS, LOAD_ENDS = '"stage":"running"', '"stage":"draining"'

# A stack in the kernel belongs to the first of these that matches one of its frames.
KERNEL_WORK = {
    "send": "sys_send",
    "receive": "sys_recv",
    "disk": "sys_f(data)?sync|sys_p?write|sys_p?read|sys_fallocate|blk_",
    "sleep+wake": "sys_futex|sys_epoll|sys_p?poll|nanosleep|sched_yield|timerfd",
    "pages": "page_fault|sys_m(map|unmap|advise|protect)|sys_ioctl",
}


@dataclass
class Thread:
    kind: str
    counters: dict[str, float]
    is_on_disk: bool


@dataclass
class Sample:
    at: float
    threads: dict[int, Thread]
    machine: dict[str, float]


def kind_of(role: str, name: str) -> str:
    return f"{'station' if name.startswith('station') else role}/{re.sub(r'-[0-9]+$', '', name)}"


def read_threads(lab: int, roles: dict[int, str]) -> dict[int, Thread]:
    """Reads the lab's threads and those of its children, and notes each process's role."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            parent = int((process / "stat").read_text().rpartition(") ")[2].split()[1])
            if lab not in (parent, int(process.name)):
                continue
            command = (process / "cmdline").read_text().split("\0")[1:2]
            role = roles[int(process.name)] = command[0] if command in (["host"], ["station"]) else "lab"
            tasks = list((process / "task").iterdir())
        except OSError:
            continue
        for task in tasks:
            try:
                head, _, tail = (task / "stat").read_text().rpartition(") ")
                ran, queued, runs = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            fields = tail.split()
            counters = {"ran": ran / 1e9, "queued": queued / 1e9, "runs": runs, "user": int(fields[11]), "sys": int(fields[12])}
            threads[int(task.name)] = Thread(kind_of(role, head.partition("(")[2]), counters, fields[0] == "D")
    return threads


def read_machine() -> dict[str, float]:
    def rows(file: str) -> list[list[str]]:
        return [line.split() for line in Path(file).read_text().splitlines()]

    stat = {row[0]: [float(value) for value in row[1:]] for row in rows("/proc/stat")}
    udp = dict(zip(*(row[1:] for row in rows("/proc/net/snmp") if row[0] == "Udp:"), strict=True))
    disks = [row for row in rows("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    columns = {"writes": 7, "sectors": 9, "write_ms": 10, "busy_ms": 12, "flushes": 18, "flush_ms": 19}
    counters = {name: sum(float(row[column]) for row in disks) for name, column in columns.items()}
    counters.update(idle=sum(stat["cpu"][3:5]) / 100, stolen=stat["cpu"][7] / 100, switches=stat["ctxt"][0])
    return counters | {"sent": float(udp["OutDatagrams"])}


def watch(command: list[str], out: Path, stacks: Path | None, roles: dict[int, str]) -> list[Sample]:
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    samples: list[Sample] = []
    feed, perf, seen = out / "events.jsonl", None, ""
    while lab.poll() is None and not feed.exists():
        time.sleep(0.2)
    with feed.open() as events:
        while lab.poll() is None and LOAD_ENDS not in (seen := seen[-len(LOAD_ENDS) :] + events.read()):
            if samples or LOAD_BEGINS in seen:
                samples.append(Sample(time.monotonic(), read_threads(lab.pid, roles), read_machine()))
            if samples and stacks and not perf:
                perf = subprocess.Popen(["perf", "record", "-qag", "-F29", "--no-buildid", "-o", stacks])
            time.sleep(1)
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
    lab.wait()
    return samples


def thread_totals(samples: list[Sample]) -> dict[str, Totals]:
    """Sums each kind's counters. `top KIND` follows whichever thread of that kind was busiest in each second."""
    totals: dict[str, Totals] = defaultdict(lambda: defaultdict(float))
    for before, after in pairwise(samples):
        busiest: dict[str, dict[str, float]] = {}
        for number, thread in after.threads.items():
            old = before.threads[number].counters if number in before.threads else {}
            spent = {name: value - old.get(name, 0) for name, value in thread.counters.items()}
            spent["disk"] = thread.is_on_disk * (after.at - before.at)
            for name, value in spent.items():
                totals[thread.kind][name] += value
            busiest[thread.kind] = max(busiest.get(thread.kind, spent), spent, key=lambda it: it["ran"])
        for kind, spent in busiest.items():
            for name, value in spent.items():
                totals[f"top {kind}"][name] += value
    return totals


def print_counters(samples: list[Sample], inputs_per_s: float) -> None:
    seconds = samples[-1].at - samples[0].at
    inputs = inputs_per_s * seconds
    machine = {name: value - samples[0].machine[name] for name, value in samples[-1].machine.items()}
    totals = thread_totals(samples)
    roles = {role: sum(it["ran"] for kind, it in totals.items() if kind.startswith(role)) for role in ("host", "station", "lab")}
    print("us/input", *(f"{role} {ran / inputs * 1e6:.1f}" for role, ran in roles.items()),
          f"all {sum(roles.values()) / inputs * 1e6:.1f}; {inputs_per_s:.0f} inputs/s; idle {machine['idle'] / seconds:.1f}",
          f"stolen {machine['stolen']:.1f}s; per input: switches {machine['switches'] / inputs:.2f}",
          f"UDP sends {machine['sent'] / inputs:.2f}")
    print(f"disk: writes/s {machine['writes'] / seconds:.0f} at {machine['write_ms'] / max(machine['writes'], 1):.2f}ms",
          f"flushes/s {machine['flushes'] / seconds:.0f} at {machine['flush_ms'] / max(machine['flushes'], 1):.2f}ms",
          f"MB/s {machine['sectors'] * 512e-6 / seconds:.0f} busy {machine['busy_ms'] / seconds / 10:.0f}%")
    print("thread: us/input, kernel%, runs/input, cores queued, on disk | busiest: %running, queued, on disk")
    for kind, it in sorted(totals.items(), key=lambda item: -item[1]["ran"]):
        if not kind.startswith("top") and it["ran"] > 0.004 * sum(roles.values()):
            top = totals[f"top {kind}"]
            print(f"{kind} {it['ran'] / inputs * 1e6:.1f} {100 * it['sys'] / max(it['sys'] + it['user'], 1):.0f}",
                  f"{it['runs'] / inputs:.2f} {it['queued'] / seconds:.2f} {it['disk'] / seconds:.2f} |",
                  *(f"{100 * top[name] / seconds:.0f}" for name in ("ran", "queued", "disk")))


def classify(frames: list[tuple[str, str]]) -> str:
    """Names the kernel's work, the crate or the library that a stack was in."""
    symbol, library = frames[0]
    if "kernel" in library:
        stack = " ".join(name for name, _ in frames)
        return "k:" + next((work for work, pattern in KERNEL_WORK.items() if re.search(pattern, stack)), "other")
    if library.startswith("libc"):
        return "libc:copy" if re.search("mem(cpy|move|set|cmp)", symbol) else "libc"
    if library.startswith(("perf-", "[unknown")):
        return "app"
    return "vdso" if "vdso" in library else re.split("::|_", symbol.strip("<&_").removeprefix("statite_"))[0]


def print_stacks(stacks: Path, roles: dict[int, str]) -> None:
    script = subprocess.check_output(["perf", "script", "-i", stacks, "--no-inline", "-F", "comm,pid,ip,sym,dso"],
                                     text=True, errors="replace", stderr=subprocess.DEVNULL)
    work: dict[str, Counter[str]] = defaultdict(Counter)
    symbols: dict[str, Counter[str]] = defaultdict(Counter)
    for block in script.split("\n\n"):
        head = re.match(r"\s*(.+?) +(\d+) *\n", block)
        frames = [(symbol, Path(file).name) for symbol, file in re.findall(r"(?m)^\s+[0-9a-f]+ (.+) \((.+)\)$", block)]
        if head and frames and head[1] != "swapper":
            kind = kind_of(roles[int(head[2])], head[1]) if int(head[2]) in roles else "other processes"
            work[kind][classify(frames)] += 1
            if "kernel" not in frames[0][1]:
                symbols[kind]["::".join(re.sub("<[^<>]*>$", "", frames[0][0]).split("::")[-2:])[-36:]] += 1
    kinds = sorted(work, key=lambda kind: -work[kind].total())
    for title, counts, shown, each in (("work", work, 9, 12), ("symbols", symbols, 5, 14)):
        for kind in kinds[:shown]:
            shares = (f"{name} {100 * count / work[kind].total():.1f}" for name, count in counts[kind].most_common(each))
            print(f"{title} % of {kind}:", ", ".join(shares))


def spread(values: list[float]) -> str:
    ordered = sorted(values)
    return f"n={len(values)} " + "/".join(f"{ordered[math.ceil(share * len(values)) - 1]:.1f}" for share in (0.5, 0.9, 1))


def print_phases(out: Path, events: list[Json], load_start_s: float) -> None:
    """Times are those at which the lab heard each notice, so each can be a round late."""
    last: dict[tuple[str, int, str], float] = {}
    phases: dict[str, list[tuple[float, str]]] = defaultdict(list)

    def close(phase: str, since: str, event: Json, host: int) -> None:
        began = last.pop((str(event["id"]), host, since), None)
        if began is not None and began > load_start_s:
            phases[phase].append(((event["at_s"] - began) * 1000, f"h{event['host']}@{event['at_s']:.0f}"))

    for event in events:
        told = event.get("notice") or event.get("what")
        if "id" not in event or not isinstance(told, dict):
            continue
        ((name, detail),) = told.items()
        host = event["host"]
        if name == "Fetched":
            close("base cut and sent", "Seeding", event, host)
        elif name == "Hot":
            close("loaded and caught up", "Fetched", event, host)
        elif name == "TookOver" and detail["fenced_from"] is not None:
            close("hot before the fence", "Hot", event, host)
            close("fence to takeover", "Fencing", event, detail["fenced_from"])
        last[str(event["id"]), host, name] = event["at_s"]
    rows = [row for row in csv.DictReader((out / "handovers.csv").open()) if row["planned"] == "true" and row["pause_ms"]]
    for column in ("gap_ms", "switch_ms", "pause_ms"):
        phases[column] = [(float(it[column]), f"h{it['from']}>{it['to']}@{float(it['at_s']):.1f}") for it in rows if it[column]]
    print("phase: ms at 50%/90%/last; the last three")
    for phase, times in phases.items():
        if times:
            print(f"{phase} {spread([took for took, _ in times])};", *(where for _, where in sorted(times)[-3:]))


def print_worst_seconds(samples: list[Sample], seconds: list[Json]) -> None:
    """Shows what the machine did around the seconds with the slowest inputs."""
    for second in sorted(seconds, key=lambda it: -(it["latency_ms"]["p99"] or 0))[:3]:
        middle = samples[0].at + second["at_s"] - seconds[0]["at_s"] - 1
        near = sorted(sorted(samples, key=lambda sample: abs(sample.at - middle))[:3], key=lambda sample: sample.at)
        took, live = near[-1].at - near[0].at, thread_totals(near)["top host/live"]
        spent = {name: value - near[0].machine[name] for name, value in near[-1].machine.items()}
        print(f"worst second {second['at_s']:.0f}: p50/p99 {second['latency_ms']['p50']:.0f}/{second['latency_ms']['p99']:.0f}",
              f"idle {spent['idle'] / took:.1f} stolen {spent['stolen'] / took:.1f} link {second['link_use']:.2f}",
              f"live running/queued% {100 * live['ran'] / took:.0f}/{100 * live['queued'] / took:.0f}",
              f"write {spent['write_ms'] / max(spent['writes'], 1):.2f}ms MB/s {spent['sectors'] * 512e-6 / took:.0f}")


def main() -> None:
    arguments = [argument for argument in sys.argv[1:] if argument != "--perf"]
    if len(arguments) < 3 or Path(arguments[1]).exists():
        sys.exit(f"{__doc__}\nOUT_DIR must not exist yet.")
    statite, out = arguments[0], Path(arguments[1])
    # Samples are kept in memory, because the disk is one of the things being measured.
    stacks = Path("/dev/shm", f"{out.name}.perf") if "--perf" in sys.argv else None
    roles: dict[int, str] = {}
    samples = watch([statite, "run", *arguments[2:], "--out", str(out)], out, stacks, roles)
    report = json.loads((out / "report.json").read_text())
    events = [json.loads(line) for line in (out / "events.jsonl").open()]
    seconds = [event for event in events if event["event"] == "second"]
    print("latency p50/p99/p99.9/max", "/".join(f"{report['latency_ms'][key]:.1f}" for key in ("p50", "p99", "p999", "max")))
    print_counters(samples, report["inputs"]["served"] / report["duration_s"])
    print_phases(out, events, seconds[0]["at_s"])
    print_worst_seconds(samples, seconds)
    if stacks:
        print_stacks(stacks, roles)
        stacks.unlink()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures parked sessions on real processes. See journal/parking.md.

    benches/parking/run.py cost --sessions 0|100 [--park-after 1h] [--mib 256]
    benches/parking/run.py wake [--mib 256] [--one-way-ms 90] [--lose source|follower]
    benches/parking/run.py ground [--mib 256]

It needs `unshare --net`, so that all the traffic on its loopback is its own.
"""

import argparse
import json
import os
import re
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parents[1] / "audit/cases"), str(HERE.parents[1] / "audit")]

from harness import Cluster, apps, machine, wait_for  # noqa: E402
from harness.clients import Client  # noqa: E402

TERMINAL = ("127.0.0.1", 7300)
CREW_HAS_SET_S = 23
TRAIN = """[sky]
sites = ["farm"]
train = { hosts = 12, window_s = [83, 242], in_range = 2, overlap_s = 30 }
reach_after_s = 100000
"""


@contextmanager
def fleet(scenario: Path, *settings: str) -> Iterator[list[int]]:
    """Gives the ids of its hosts' and stations' processes."""
    directory = machine.new_directory("up") / "fleet"
    log, flags = directory.with_name("up.log"), [word for it in settings for word in ("--set", it)]
    up = machine.spawn([machine.statite(), "up", scenario, "--dir", directory, *flags], log)
    try:
        wait_for(lambda: "Ctrl-C" in log.read_text() or up.poll(), "the cluster to be up")
        assert not up.poll(), log.read_text()
        os.environ["STATITE_CLUSTER"] = str(directory / "cluster.toml")
        children = [int(it) for path in Path(f"/proc/{up.pid}/task").glob("*/children") for it in path.read_text().split()]
        yield [pid for pid in children if {"host", "station"} & {*command_of(pid)}]
    finally:
        for program in machine.programs:
            program.send_signal(signal.SIGINT)
            program.wait()


def command_of(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def usage(pids: list[int]) -> Counter[str]:
    """Microseconds run by each kind of thread, and bytes sent."""
    used: Counter[str] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        name = re.sub(r"[-/:]?\d.*", "", (task / "comm").read_text().strip())
        used[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    # This is the id of a process's own clock, which also counts the threads that have ended.
    used["all threads"] = sum(time.clock_gettime_ns(~pid << 3 | 2) for pid in pids) // 1000
    used["bytes"] = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
    return used


def show(name: str) -> dict[str, Any]:
    return json.loads(machine.run("session", "show", name, "--json"))


def cost(args: argparse.Namespace) -> dict[str, Any]:
    """This has no lab, whose console would ask about every session each second."""
    try:
        cluster = Cluster(12, TRAIN, tables=f'[protocol]\npark_after = "{args.park_after}"')
        pids, app = [process.pid for process in machine.programs], apps.notes(args.mib)
        for number in range(args.sessions):
            cluster.create(f"s{number}", app)
        time.sleep(15)
        before = usage(pids)
        time.sleep(args.seconds)
        used = usage(pids) - before
        pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
        states = Counter(session["state"] for session in cluster.sessions())
    finally:
        for program in machine.programs:
            program.kill()
            program.wait()
    return {"each second": {name: count // args.seconds for name, count in used.items()}, "MiB": pages >> 8, **states}


def leave_a_note(mib: int) -> Client:
    machine.spawn([machine.statite(), "terminal"], machine.new_directory("terminal") / "log")
    app = apps.notes(mib)
    machine.run("deploy", app)
    machine.run("session", "create", "turbine", "--app", app)
    client = Client(0, machine.run("token", "turbine", "--client", 0), TERMINAL)
    client.must_be_answered(apps.note("kept"))
    client.leave()
    return client


def wake(args: argparse.Namespace) -> dict[str, Any]:
    with fleet(HERE / "far-side.toml", "hosts.protocol.park_after=2s", f"sky.links[0].delay_ms={args.one_way_ms}") as pids:
        began = time.time()
        client = leave_a_note(args.mib)
        time.sleep(began + CREW_HAS_SET_S - time.time())
        shown = show("turbine")
        assert shown["state"] == "parked" and shown["source"] < 3, shown
        if args.lose:
            lost = (shown["source"] + (args.lose == "follower")) % 3
            os.kill(next(pid for pid in pids if Path(f"/proc/{pid}/fd/1").resolve().stem == str(lost)), signal.SIGKILL)
        returned = time.time()
        client.come_back()
        assert apps.note_text(client.must_be_answered(apps.read_note(1))) == "kept"
        return {"seconds": round(time.time() - returned, 2), "refusals": client.refusals(returned), "returned": returned}


def ground(args: argparse.Namespace) -> dict[str, Any]:
    """The trips to the ground and back that parking at the stations would take, made by a save and a restore."""
    overhead = [f"sky.passes[{host}].set_s=1000" for host in range(3)]
    with fleet(HERE / "far-side.toml", *overhead):
        leave_a_note(args.mib)
        save, began = machine.new_directory("save"), time.time()
        machine.run("session", "close", "turbine", "--save", save)
        returned = time.time()
        machine.run("session", "restore", "turbine", "--from", save)
        client = Client(1, machine.run("token", "turbine", "--client", 1), TERMINAL)
        assert apps.note_text(client.must_be_answered(apps.read_note(1))) == "kept"
        return {"down": round(returned - began, 2), "up": round(time.time() - returned, 2)}


def main() -> None:
    if not machine.has_namespace("net"):
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"CASE_NAMESPACES": "net"})
    measures = {it.__name__: it for it in (cost, wake, ground)}
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--sessions", type=int, default=100)
    parser.add_argument("--mib", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=105)
    parser.add_argument("--park-after", default="2s")
    parser.add_argument("--one-way-ms", type=int, default=90)
    parser.add_argument("--lose", choices=["source", "follower"])
    parser.add_argument("--keep", type=Path, help="a directory in which to leave the logs")
    args = parser.parse_args()
    os.environ.setdefault("STATITE", str(machine.PROJECT / "target/release/statite"))
    with tempfile.TemporaryDirectory() as directory:
        machine.enter(args.keep or Path(directory))
        print(json.dumps(measures[args.measure](args)))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Audits Statite's promises from outside. See README.md. Exits with 1 for a wrong answer, 3 for a late one."""

import argparse
import json
import random
import shutil
import sys
import time
from pathlib import Path

import checker
import probes
from cells import CellFaults
from deployment import Deployment, Program
from faults import Faults
from forwarder import FIRST_HOST, FIRST_TERMINAL, Forwarder
from load import Ground

PORT = 7400


def address(text):
    ip, _, port = text.rpartition(":")
    return ip, int(port)


def local(options):
    """Run hosts, network, ground and faults on this machine, then check."""
    out, net = options.out, options.net
    out.mkdir(parents=True)
    deployment, data = Deployment(options.statite, out / "cluster"), out.resolve() / "data"
    parties = range(FIRST_HOST, FIRST_HOST + options.hosts * options.cells)
    binds, public = ([(f"127.{net}.{side}.{party}", PORT) for party in parties] for side in (0, 1))
    deployment.prepare(public, options.seed, data, binds, 170 if options.plan == "empty-sky" else 0, options.cells)
    deployment.let_operators_bypass(f"127.{net}.1.", f"127.{net}.0.")
    firsts = range(0, len(parties), options.hosts)
    windows = [(first + host, *window) for first in firsts for host, *window in deployment.windows()]
    forwarder = Forwarder(net, PORT, windows, options.seed)
    options.sink, options.listen = (f"127.{net}.2.1", 7200), (f"127.{net}.2.1", 7300)
    ground = Ground(deployment, out, options, [f"127.{net}.0.{FIRST_TERMINAL + index}" for index in range(2)])
    hosts = [
        Program([deployment.statite, "host", deployment.directory / f"host-{host}.toml"], out / f"host-{host}.log")
        for host in range(len(parties))
    ]
    ground.hosts = hosts
    try:
        time.sleep(1)
        ground.start()
        if options.plan == "hostile":
            probes.run(ground, binds, options.seed)
        else:
            faults = (CellFaults if options.cells > 1 else Faults)(ground, hosts, forwarder, data, options.seed)
            faults.inflict(options.plan, ground.began + options.duration)
        ground.finish()
    finally:
        for index, host in enumerate(hosts):
            host.kill()
            for status in host.crashes:
                ground.faults.add("crashed", f"host {index}", status)
        ground.stop()
        shutil.rmtree(data, ignore_errors=True)
    return check(options)


def prepare(options):
    """Write keys and configurations for hosts on other machines."""
    binds = [("0.0.0.0", port) for _, port in options.hosts]
    Deployment(options.statite, options.out).prepare(options.hosts, options.seed, options.data, binds)


def load(options):
    """Load hosts that are already running, and kill a terminal now and then."""
    options.out.mkdir(parents=True)
    ground = Ground(Deployment(options.statite, options.deployment), options.out, options, [None, None])
    draw = random.Random(options.seed)
    try:
        ground.start()
        while time.time() + 25 < ground.began + options.duration:
            time.sleep(draw.uniform(10, 20))
            index = draw.randrange(2)
            ground.faults.add("fault", "single", f"kill terminal {index}")
            ground.terminals[index].kill()
            ground.terminals[index].start()
        ground.finish()
    finally:
        ground.stop()


def check(options):
    """Judge the records in a directory."""
    verdict = checker.judge(options.out)
    for key, value in verdict.items():
        is_long = key in ("wrong", "late") and value
        print(f"{key}:", "".join(f"\n    {line}" for line in value) if is_long else json.dumps(value))
    return 1 if verdict["wrong"] else 3 if verdict["late"] else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    choices, commands = parser.add_subparsers(required=True), {}
    for action in (local, prepare, load, check):
        commands[action] = command = choices.add_parser(action.__name__, help=action.__doc__)
        command.set_defaults(action=action)
        command.add_argument("out", type=Path)
        if action is not check:
            command.add_argument("--statite", default=Path(__file__).parent / "../target/release/statite")
            command.add_argument("--seed", type=int, required=True)
        if action in (local, load):
            command.add_argument("--sessions", type=int, default=3)
            command.add_argument("--rate", type=float, default=1000, help="inputs a second in each session")
            command.add_argument("--duration", type=float, default=48, help="seconds of load")
    plans = "calm moves disks links crews restless absences roaming blackouts empty-sky gamble".split()
    plans += ["writes", "bedlam", "all-old", "all-empty", "hostile", "strays", "rebounds", "satellites"]
    commands[local].add_argument("--plan", choices=plans, required=True)
    commands[local].add_argument("--hosts", type=int, default=6)
    commands[local].add_argument("--cells", type=int, default=1, help="processes on each host")
    commands[load].set_defaults(cells=1)
    commands[local].add_argument("--net", type=int, default=201, help="use the addresses 127.NET.*.*")
    commands[prepare].add_argument("--hosts", type=address, nargs="+", required=True, metavar="IP:PORT")
    commands[prepare].add_argument("--data", required=True, help="where each host keeps its disk")
    commands[load].add_argument("--deployment", required=True, help="what `prepare` wrote")
    commands[load].add_argument("--sink", type=address, required=True, help="IP:PORT that hosts can reach")
    commands[load].add_argument("--listen", type=address, default=("127.0.0.1", 7300), help="and the next port")
    options = parser.parse_args()
    if options.action is local and options.plan == "satellites" and options.cells < 2:
        parser.error("--plan satellites needs --cells 2 or more")
    sys.exit(options.action(options))


if __name__ == "__main__":
    main()

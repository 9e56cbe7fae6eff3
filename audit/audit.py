#!/usr/bin/env python3
"""Audits Statite's promises from outside. See README.md. Exits with 1 for a wrong answer, 3 for a late one."""

import argparse
import contextlib
import json
import os
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checker
import editions
import probes
import skies
from cells import CellFaults
from changes import Changes
from deployment import Deployment, Program
from faults import LARGE_MIB
from forwarder import FIRST_HOST, FIRST_STATION, FIRST_TERMINAL, Forwarder
from load import Ground, cache_for, clock_for
from machines import MachineFaults
from paths import PathFaults, start_forwarder
from stations import StationFaults

# The lab takes any block of loopback addresses that it likes, with port 7400.
PORT = 7600
AMID = ("upgrades", "changes", "clocks", "power", "conflicts", "deltas", "priority")
UNPOWERED = ("jumps", "disasters", "writes")


def address(text):
    ip, _, port = text.rpartition(":")
    return ip, int(port)


def sky_for(options):
    if options.still:
        return skies.still(options.hosts)
    if options.plan in ("crossings", "relays", "stripes"):
        return (skies.far if options.plan == "crossings" else skies.thin)(options.speedup)
    return skies.train(options.hosts, options.seed, options.speedup, 170 if options.plan == "empty-sky" else 0)


def start_host(deployment, process, options):
    command = [deployment.statite, "host", deployment.directory / f"host-{process}.toml"]
    if options.plan in ("overload", "pauses"):
        cores = sorted(os.sched_getaffinity(0))
        command = ["taskset", "-c", cores[(options.net * 7 + process) % len(cores)], *command]
    # The first sources are hosts 0 and 1, so this one soon leads.
    wrong_by = random.Random(options.seed).choice([-3600, 2 * 86400 + 20]) if process == 2 else 0
    clock = clock_for(deployment, options, f"host-{process}", wrong_by)
    cache = cache_for(deployment, options, options.out.resolve() / f"data/{process}")
    return Program(command, options.out / f"host-{process}.log", clock, cache)


def faults_for(options):
    if options.plan in MachineFaults.PLANS:
        return MachineFaults
    if options.plan in StationFaults.PLANS:
        return StationFaults
    return CellFaults if options.cells > 1 else PathFaults


@contextlib.contextmanager
def operators(ground):
    """What `--amid` asks for goes on meanwhile."""
    amid, until, jobs = ground.options.amid, ground.began + ground.options.duration, []
    with ThreadPoolExecutor(len(ground.sessions) + 2) as pool:
        if "upgrades" in amid:
            jobs += [pool.submit(editions.keep_upgrading, ground, session, until) for session in ground.sessions.values()]
        if "changes" in amid:
            changes = Changes(ground)
            jobs += [pool.submit(changes.keep_renewing), pool.submit(changes.keep_changing, until)]
        yield
    for job in jobs:
        job.result()


def local(options):
    """Run hosts, network, ground and faults on this machine, then check."""
    out, net, sky = options.out, options.net, sky_for(options)
    sky = sky._replace(text=sky.text + "link_priority = true\n" * ("priority" in options.amid))
    out.mkdir(parents=True)
    deployment, data, options.hosts = Deployment(options.statite, out / "cluster"), out.resolve() / "data", sky.hosts
    parties = range(FIRST_HOST, FIRST_HOST + options.hosts * options.cells)
    binds, public = ([(f"127.{net}.{side}.{party}", PORT) for party in parties] for side in (0, 1))
    deployment.prepare(public, sky, data, binds, options.cells, host_keys(options))
    if options.state_mib > LARGE_MIB:
        deployment.use_large_packets()
    # A file with other addresses could not be signed as the next version.
    if "changes" not in options.amid and options.plan != "disasters":
        deployment.let_operators_bypass(f"127.{net}.1.", f"127.{net}.0.")
    firsts = range(0, len(parties), options.hosts)
    windows = [(first + host, *window) for first in firsts for host, *window in deployment.windows()]
    forwarder = Forwarder(net, PORT, windows, options.seed, sky.delays)
    options.sink, options.listen = (f"127.{net}.2.1", 7200), (f"127.{net}.2.1", 7300)
    terminal_binds = [f"127.{net}.0.{FIRST_TERMINAL + index}" for index in range(3)]
    ground = Ground(deployment, out, options, terminal_binds, [f"127.{net}.0.{FIRST_STATION + index}" for index in range(2)])
    ground.hosts = hosts = [start_host(deployment, process, options) for process in range(len(parties))]
    if options.plan == "crossings":
        ground.programs["forwarder"] = start_forwarder(deployment, net, out)
    try:
        time.sleep(1)
        ground.start()
        with operators(ground):
            if options.plan == "hostile":
                probes.run(ground, binds, options.seed)
            else:
                faults = faults_for(options)(ground, hosts, forwarder, data, options.seed)
                faults.inflict(options.plan, ground.began + options.duration)
            ground.finish()
    finally:
        for index, host in enumerate(hosts):
            if host.cache and host.cache.sectors_lost:
                ground.faults.add("reached", "a host that lost unsynced writes")
            host.kill()
            for status in host.crashes:
                ground.faults.add("crashed", f"host {index}", status)
        ground.faults.add("network", forwarder.lateness())
        ground.stop()
        shutil.rmtree(data, ignore_errors=True)
    return check(options)


def host_keys(options):
    """Amid upgrades, a bundle is deleted as soon as a host thinks it unused. Many hosts share this disk, so none keeps much pooled files."""
    keys = 'keep_unused_bundles = "1s"\n' * ("upgrades" in options.amid) + "file_pool_mib = 300\n" * (options.state_mib > LARGE_MIB)
    keys += 'protocol.catch_up = "pages"\n' * ("deltas" in options.amid)
    # Logs are trimmed early, so that a session needs its bases.
    return keys + "protocol.least_log_mib = 1\n" * (options.plan == "disasters")


def prepare(options):
    """Write keys and configurations for hosts on other machines."""
    binds, sky = [("0.0.0.0", port) for _, port in options.hosts], skies.train(len(options.hosts), options.seed, options.speedup)
    Deployment(options.statite, options.out).prepare(options.hosts, sky, options.data, binds, keys=host_keys(options))


def load(options):
    """Load hosts that are already running, and kill a terminal now and then."""
    options.out.mkdir(parents=True)
    ground = Ground(Deployment(options.statite, options.deployment), options.out, options, [None] * 3)
    options.hosts, draw = len(ground.deployment.windows()), random.Random(options.seed)
    try:
        ground.start()
        with operators(ground):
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
            command.add_argument("--amid", nargs="+", default=[], choices=AMID)
            command.add_argument("--state-mib", type=int, default=8)
        if action in (local, prepare):
            command.add_argument("--speedup", type=float, default=10, help="of the sky; a host rises every 70 s of its time")
        if action in (local, load):
            command.add_argument("--sessions", type=int, default=3)
            command.add_argument("--at-stations", type=int, default=0, choices=range(3), help="clients of a session that use stations")
            command.add_argument("--rate", type=float, default=1000, help="inputs a second in each session")
            command.add_argument("--reference", action="store_true", help="offer the reference load's rate and sizes instead")
            command.add_argument("--duration", type=float, default=48, help="seconds of load")
    plans = "calm moves disks links crews restless absences roaming blackouts empty-sky gamble".split()
    plans += ["writes", "bedlam", "all-old", "all-empty", "hostile", "strays", "rebounds", "satellites"]
    plans += ["crossings", "relays", "stripes", "backlogs", "overload", "pauses", "disasters", *MachineFaults.PLANS]
    plans += ["power", *StationFaults.PLANS]
    commands[local].add_argument("--plan", choices=plans, required=True)
    commands[local].add_argument("--hosts", type=int, default=6)
    commands[local].add_argument("--cells", type=int, default=1, help="processes on each host")
    commands[local].add_argument("--stories", nargs="+", help="for attacks.py and disasters.py; the plan chooses by default")
    commands[local].add_argument("--still", action="store_true", help="every host stays in range")
    commands[local].add_argument("--await-repair", action="store_true", help="each fault waits until the crews are whole")
    commands[load].set_defaults(cells=1, plan=None)
    commands[prepare].set_defaults(plan=None)
    commands[local].add_argument("--net", type=int, default=201, help="use the addresses 127.NET.*.*")
    commands[prepare].add_argument("--hosts", type=address, nargs="+", required=True, metavar="IP:PORT")
    commands[prepare].add_argument("--data", required=True, help="where each host keeps its disk")
    commands[load].add_argument("--deployment", required=True, help="what `prepare` wrote")
    commands[load].add_argument("--sink", type=address, required=True, help="IP:PORT that hosts can reach")
    commands[load].add_argument("--listen", type=address, default=("127.0.0.1", 7300), help="and the next port")
    options = parser.parse_args()
    if options.action is local and options.plan == "satellites" and options.cells < 2:
        parser.error("--plan satellites needs --cells 2 or more")
    if options.action is local and "power" in options.amid and ("clocks" in options.amid or options.plan in UNPOWERED):
        parser.error("--amid power cannot be combined with wrong clocks, or with writes that fail")
    sys.exit(options.action(options))


if __name__ == "__main__":
    main()

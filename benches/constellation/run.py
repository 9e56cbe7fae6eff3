#!/usr/bin/env python3
"""Starts a constellation on this machine, kills 3% of it, and times and checks an operator's commands.

    benches/constellation/run.py                              # 1,600 hosts and 600 sessions at the 40 farms
    benches/constellation/run.py --hosts 256 --sessions 80

It exits with 1 if an answer is wrong. A time that misses its target is only marked. `STATITE` names another binary.
"""

import argparse
import json
import random
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from constellation import Constellation, Result, Session, in_parallel, wait

IDLE_S = 10
WATCHED_S = 12
wrong: list[str] = []


def check(holds: object, what: str) -> None:
    if not holds:
        wrong.append(what)
        print(f"WRONG: {what[:400]}", flush=True)


def report(what: str, seconds: list[float], target: float | None = None) -> None:
    verdict = "" if target is None else f"; target {target:g} s {'met' if max(seconds) <= target else 'MISSED'}"
    worst = f", worst of {len(seconds)} {max(seconds):.2f}" * (len(seconds) > 1)
    print(f"{what}: {statistics.median(seconds):.2f} s{worst}{verdict}", flush=True)


def timed(what: str, results: list[Result], target: float | None = None) -> list[Result]:
    """Returns those that succeeded, which must be all."""
    report(what, [result.seconds for result in results], target)
    failed = [result.errors[-300:] or result.output[-300:] for result in results if result.status]
    check(not failed, f"{what} failed {len(failed)} times: {failed[:1]}")
    return [result for result in results if not result.status]


def check_service(sky: Constellation) -> None:
    faults = [fault for fault in in_parallel(lambda it: sky.fault_in(it, sky.version), sky.sessions, 16) if fault]
    check(not faults, f"{len(faults)} sessions are not served as they were: {faults[:2]}")


def start(sky: Constellation, args: argparse.Namespace) -> None:
    began = time.monotonic()
    sky.start(*sky.hosts, *sky.stations)
    check(wait(sky.is_up, 120), "status never showed every host and station as up")
    report("start", [time.monotonic() - began])
    sky.kill_for_good(args.dead, random.Random(args.seed))


def idle(sky: Constellation, _: argparse.Namespace) -> None:
    before = sky.usage()[0]
    time.sleep(IDLE_S)
    seconds, threads, mib = sky.usage()
    print(f"idle hosts: {(seconds - before) / IDLE_S:.2f} cores in all; each {threads:.1f} threads, {mib:.1f} MiB", flush=True)


def create(sky: Constellation, args: argparse.Namespace) -> None:
    app: str = timed("deploy", [sky.operate("deploy", sky.app(sky.version), "--json")])[0].json()["app"]
    # A few farms have far more sessions than the rest.
    draw = random.Random(args.seed)
    sites = draw.sample(sky.sites, len(sky.sites))
    sites += draw.choices(sites, [1 / (rank + 4) for rank in range(len(sites))], k=max(args.sessions - len(sites), 0))
    sessions = [Session(f"turbine-{number}", site) for number, site in enumerate(sites[: args.sessions])]

    def one(session: Session) -> Result:
        result = sky.operate("session", "create", session.name, "--site", session.site, "--app", app, "--json")
        if not result.status:
            session.id = result.json()["id"]
            sky.sessions.append(session)
        return result

    began = time.monotonic()
    alone, together, listed = sessions[:3], sessions[3 : 3 + args.threads], sessions[3 + args.threads :]
    timed("session create", [one(session) for session in alone], 2)
    timed(f"session create, {args.threads} at once", in_parallel(one, together, args.threads))
    file = sky.directory / "sessions.json"
    file.write_text(json.dumps([{"name": it.name, "site": it.site} for it in listed]))
    result = sky.operate("session", "create", "--from", file, "--app", app, "--json")
    timed(f"session create --from, of {len(listed)}", [result])
    for session, row in zip(listed, result.json()["sessions"], strict=True):
        check(row["result"] != "failed", row["text"])
        if row["result"] == "done":
            session.id = row["id"]
            sky.sessions.append(session)
    report(f"creating {len(sessions)}", [time.monotonic() - began], 60)
    check_service(sky)


def look(sky: Constellation, args: argparse.Namespace) -> None:
    expected = sorted((it.id, it.name, it.site) for it in sky.sessions)
    for result in timed("session list", [sky.operate("session", "list", "--json") for _ in range(5)], 2):
        check(sorted((it["id"], it["name"], it["site"]) for it in result.json()) == expected, "the list is not whole")
    for result in timed("status", [sky.operate("status", "--json") for _ in range(3)], 2):
        silent = {row["host"] for row in result.json()["hosts"] if row["state"] != "up"}
        check(silent == sky.dead, f"status is wrong about hosts {sorted(silent ^ sky.dead)}")
        check(result.json()["open_sessions"] == len(expected), "status miscounts the sessions")
    some = random.Random(args.seed).sample(sky.sessions, 10)
    timed("token", [sky.operate("token", it.name, "--client", 1000) for it in some], 0.2)
    shown = timed("session show", [sky.operate("session", "show", it.name, "--json") for it in some[:2]])
    check([result.json()["id"] for result in shown] == [it.id for it in some[:2]], "show gave another session")
    taken = sky.operate("session", "create", some[0].name, "--site", some[1].site, "--app", sky.directory / "counter-1")
    check(some[0].id in taken.errors, f"a name was not refused as taken: {taken}")


def console(sky: Constellation, _: argparse.Namespace) -> None:
    began, ask = time.monotonic(), sky.start_console()
    wait(lambda: ask()["snapshot"], 60)
    report("console, first answer", [time.monotonic() - began])
    before, began, answers = sky.usage()[0], time.monotonic(), []
    while time.monotonic() - began < WATCHED_S:
        answers.append(ask())
        time.sleep(0.5)
    cores = (sky.usage()[0] - before) / (time.monotonic() - began)
    sky.kill("console")
    report(f"console's age, with hosts using {cores:.2f} cores", [it["age_ms"] / 1000 for it in answers], 15)
    shown = [it["snapshot"] for it in answers if it["snapshot"]]
    expected = {it.id for it in sky.sessions}
    whole = [it for it in shown if not it["gaps"] and {row["id"] for row in it["sessions"]} == expected]
    check(len(whole) == len(answers), f"only {len(whole)} of the console's {len(answers)} answers are whole")
    mistaken = {row["host"] for it in shown for row in it["hosts"] if (row["state"] == "silent") != (row["host"] in sky.dead)}
    check(not mistaken, f"the console is wrong about hosts {sorted(mistaken)}")


def on_all(sky: Constellation, action: str, *flags: object, target: float | None = None, total: str = "done") -> None:
    for result in timed(f"session {action} --all", [sky.operate("session", action, "--all", "--json", *flags)], target):
        check(result.json()[total] == len(sky.sessions), f"{action} has {result.json()[total]} sessions as {total}")


def upgrade(sky: Constellation, _: argparse.Namespace) -> None:
    sky.version += 1
    on_all(sky, "upgrade", "--app", sky.app(sky.version), target=300)
    on_all(sky, "resume", total="skipped")
    check_service(sky)


def save(sky: Constellation, _: argparse.Namespace) -> None:
    on_all(sky, "save", "--out", tempfile.mkdtemp(dir=sky.directory))


def close_all(sky: Constellation, _: argparse.Namespace) -> None:
    on_all(sky, "close")
    sky.sessions.clear()


def close(sky: Constellation, _: argparse.Namespace) -> None:
    timed("session close", [sky.operate("session", "close", sky.sessions.pop().name) for _ in range(3)])


STEPS: dict[str, Callable[[Constellation, argparse.Namespace], None]] = {
    step.__name__: step
    for step in [idle, create, look, console, upgrade, save, close, close_all]
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="*", default=list(STEPS), help=f"in order, of: {' '.join(STEPS)}")
    parser.add_argument("--hosts", type=int, default=1600)
    parser.add_argument("--sessions", type=int, default=600, help="at least 20")
    parser.add_argument("--site", action="append", help="a farm, in place of all 40; it may be given several times")
    parser.add_argument("--dead", type=float, default=0.03, help="the share of the hosts that is killed")
    parser.add_argument("--threads", type=int, default=16, help="how many commands at once each create one session")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--keep", type=Path, help="a new directory for the cluster's files and logs, which stays")
    args = parser.parse_args()
    steps = [start, *(STEPS[name] for name in args.steps)]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = (args.keep or Path(tempfile.mkdtemp(prefix="constellation-"))).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    print(f"{args.hosts} hosts, {args.sessions} sessions, seed {args.seed}", flush=True)
    try:
        with Constellation(directory, args.hosts, args.site) as sky:
            for step in steps:
                step(sky, args)
            ended = [name for name, process in sky.processes.items() if process.poll() is not None]
            check(not ended, f"these ended by themselves: {ended}")
    finally:
        if not args.keep:
            shutil.rmtree(directory)
    print(f"{len(wrong)} wrong")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()

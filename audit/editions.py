"""Upgrades: versions of app/witness.c, an operator who keeps asking for the next, and what must come of that."""

import itertools
import random
import shutil
import time
from pathlib import Path

PROMISE, BROKEN_EVERY = "upgrades", 4
EDITION_MARK, PAGES_MARK = 0x7A5A5A5A, 0x7B5B5B5B


def constant(value):
    """The instruction `i32.const`, at its longest."""
    return bytes([0x41, *(value >> shift & 127 | 128 for shift in (0, 7, 14, 21)), value >> 28])


def is_broken(edition):
    return edition % BROKEN_EVERY == BROKEN_EVERY - 1


def write(deployment, directory, service, edition, pages):
    deployment.write_app(directory, service)
    module = (Path(__file__).parent / "app/editions.wasm").read_bytes()
    for mark, value in {EDITION_MARK: edition, PAGES_MARK: pages}.items():
        assert module.count(constant(mark)) == 1
        module = module.replace(constant(mark), constant(value))
    (directory / "witness.wasm").write_bytes(module)
    with open(directory / "statite.toml", "a") as manifest:
        manifest.write(f'[limits]\nmemory_mib = {pages // 16 + 64}\nturn_time = "10s"\n')
    return directory


def keep_upgrading(ground, session, until):
    """Some commands are given too little time to learn the outcome, and half of those are repeated."""
    draw, pages = random.Random(f"upgrades {ground.options.seed} {list(ground.sessions.values()).index(session)}"), ground.pages
    for edition in itertools.count(1):
        time.sleep(draw.uniform(0, 2) + pages / 400)
        # An upgrade's turn must not come after the last input's.
        if time.time() + 10 > until:
            return
        app = write(ground.deployment, ground.out / f"app-{session}", ground.service, edition, pages)
        for wait in draw.choice([["6s"], ["6s"], ["6s", "6s"], ["30ms"], ["150ms", "6s"]]):
            _, printed = ground.deployment.ask("session", "upgrade", session, "--app", app, "--wait", wait)
            ground.faults.add("upgrade", session, edition, printed.get("upgraded"), printed.get("why") or printed["errors"])
        shutil.rmtree(app)


def judge(orders, ran, is_whole):
    """`orders` are (edition, outcome, why) for each command, and `ran` the editions in the history, in order."""
    wrong, outcomes = [], {}
    for edition, outcome, _ in orders:
        outcomes.setdefault(edition, set()).add(outcome)
    for edition in sorted({*ran, *outcomes}):
        told = outcomes.get(edition)
        if ran.count(edition) > 1 or edition in ran and not told:
            wrong.append(f"version {edition} was imported {ran.count(edition)} times, and the operator was told {told}")
        elif edition in ran and (is_broken(edition) or told == {False}):
            wrong.append(f"version {edition} ran although its upgrade failed")
        elif edition not in ran and True in told and is_whole:
            wrong.append(f"version {edition} was said to run, and never did")
    confirmed = [edition for edition in ran if True in outcomes.get(edition, ())]
    if confirmed != sorted(confirmed):
        wrong.append(f"versions ran in the order {confirmed}")
    return [(PROMISE, text) for text in wrong]

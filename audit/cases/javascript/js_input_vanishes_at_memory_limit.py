"""At its memory limit, a JavaScript app must still answer each acknowledged input, or report it as failed.

Which allocation is the one to fail depends on the inputs' sizes, so this fills one small session after another.
"""

import random
import re
import time

from harness import Cluster, apps, case, demand, need, wait, wait_for

SESSIONS, LIMIT_S = 80, 130
PROGRAMS = [
    "const notes=[]; export function input(c,p){ try { notes.push({t:statite.text(p)}) } catch {} "
    "statite.send(c, p.subarray(0,1)) }",
    "const notes=[]; async function parse(p){ return statite.text(p) } export async function input(c,p){ "
    "const t=await parse(p); notes.push(t); await Promise.all([parse(p),parse(p)]); statite.send(c, `${notes.length}`) }",
]


def fill(client, sizes):
    while "suspended" not in client.refusals():
        need(client.offered < 100_000, "the app never ran out of memory")
        client.send(*(b"x" * sizes.randrange(1, 120) for _ in range(1000)))
        wait_for(lambda: client.acknowledged == client.offered or client.refusal == "suspended", "1,000 inputs")


@case("O14", seconds=170, cores=3, online=True)
def among_many_sizes():
    app = apps.javascript()
    manifest, limits = app / "statite.toml", "memory_mib = 2\nsuspend_after_failures = 16"
    manifest.write_text(re.sub(r"memory_mib = \d+", limits, manifest.read_text()))
    cluster = Cluster(engines=["winch"])

    for number in range(1, SESSIONS + 1):
        (app / "src/main.js").write_text(PROGRAMS[number % 2])
        session = cluster.create(f"s{number}", app)
        client = cluster.client(session)
        fill(client, random.Random(number))
        demand(
            wait(lambda: client.acknowledged == client.output_count + len(client.failed), 10),
            f"in session {number}, {client.acknowledged} inputs were acknowledged, but {client.output_count} were "
            f"answered and {len(client.failed)} reported as failed",
        )
        cluster.attempt("session", "close", session, "--force")
        client.leave()
        if time.time() > cluster.epoch + LIMIT_S:
            break
    return f"{number} sessions were filled"

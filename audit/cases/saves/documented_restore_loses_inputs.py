"""The commands under "Restoring" in docs/saving.md, run as they are written, must lose no acknowledged input.

A client sends 1,000 inputs a second meanwhile, and each command takes a second to type.
"""

import re
import time

from harness import Cluster, apps, case, demand, machine, need, say, wait_for


@case("O2")
def under_load():
    page = (machine.PROJECT / "docs/saving.md").read_text()
    commands = need(re.search(r"## Restoring\n\n((?:    statite .*\n)+)", page), "the page has no such commands")[1]
    cluster = Cluster()
    _, client = cluster.serve("turbine-7", apps.probe())
    client.stream(1000, b"note")
    wait_for(lambda: client.acknowledged > 2000, "2,000 inputs")
    for line in commands.splitlines():
        words = [cluster.directory / word if word == "saved" else word for word in line.partition("#")[0].split()[1:]]
        say(line.strip(), "->", cluster.operate(*words))
        time.sleep(1)

    receipt = cluster.client("turbine-7").must_be_answered(b"count")
    held = int.from_bytes(receipt[:8], "little") - 1
    demand(
        held >= client.acknowledged,
        f"{client.acknowledged} inputs were acknowledged, and the restored session has {held}",
    )

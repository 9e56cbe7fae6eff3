"""Clients of a session whose every base is corrupt are told why it is not served, and are ended once an operator closes it."""

import time

from base_directory_vanishes import SHORT_LOGS, write_until_bases_are_needed
from harness import Cluster, apps, case, demand, wait


def corrupt_in_a_power_cut(hosts):
    cluster = Cluster(tables=SHORT_LOGS)
    session, client = cluster.serve("notes", apps.notes())
    write_until_bases_are_needed(cluster, session, client)
    cluster.kill(*cluster.hosts)
    for base in (base for host in hosts for base in (cluster.data(host) / "bases").glob("*.base")):
        with open(base, "r+b") as file:
            file.seek(32)
            file.write(b"rot" * 20)
    return cluster, session, client


@case("R12", seconds=20)
def on_every_host():
    cluster, session, client = corrupt_in_a_power_cut([0, 1, 2])
    cluster.start(*cluster.hosts)
    demand(wait(lambda: client.refusal == "suspended", 40), f"its client is not told why: {client}")
    demand(wait(lambda: cluster.state(session) == "lost", 20, 0.3), f"the operator is told `{cluster.state(session)}`")
    demand(not client.ending, f"its client is ended while a base may yet be read: {client}")
    cluster.operate("session", "close", session, "--force", "--discard-unsaved")
    demand(wait(lambda: client.ending, 20), f"its client is told to keep trying: {client}")


@case("R12", seconds=25)
def but_one_that_cannot_be_opened_for_a_while():
    cluster, _, client = corrupt_in_a_power_cut([0, 1])
    sound = {base: base.read_bytes() for base in (cluster.data(2) / "bases").glob("*.base")}
    for base in sound:
        base.unlink()
        base.symlink_to(base.name)
    cluster.start(*cluster.hosts)
    time.sleep(12)
    for base, contents in sound.items():
        (cluster.directory / "sound").write_bytes(contents)
        (cluster.directory / "sound").rename(base)
    demand(client.is_served(30), f"a session with a sound base is not served: {client}")

"""`session save` and then `session close` must not both succeed and lose inputs, even if the save is still copying."""

import json
import time

from harness import Cluster, apps, case, demand, machine, need, say, wait, wait_for


def check(overlaps):
    cluster = Cluster()
    session, client = cluster.serve("job", apps.notes(250))
    client.stream(500, apps.note("x"))
    # Only so that the session has a base, which takes a second or two to copy.
    cluster.restart(next(host for host in cluster.hosts if host != client.source), emptied=True)
    time.sleep(8)
    saved = cluster.directory / "saved"
    save = cluster.operate_in_background("session", "save", "job", "--out", saved)
    wait_for(lambda: (saved / "state.base").exists(), "the save to begin", every=0.001)
    if overlaps:
        time.sleep(0.1)
    else:
        save.wait()
    close = cluster.attempt("session", "close", "job")
    say(save.wait(), cluster.log("operator"), close)
    if save.returncode == close.status == 0:
        missing = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["after_the_save"]
        demand(not missing["inputs"], f"save and close exited with 0, and {missing['inputs']} acknowledged inputs are gone")


@case("O57", memory_gib=4)
def while_it_copies():
    check(True)


@case("O57", memory_gib=4)
def control():
    check(False)


@case("O80", seconds=15)
def after_a_last_save_has_failed():
    """A restored session that has taken no input yet holds the only copy of its state. Both saves find their disk full."""
    cluster = Cluster()
    first, small = cluster.directory / "first", cluster.directory / "small"
    _, client = cluster.serve("job", apps.notes(8))
    client.must_be_answered(apps.note("x"))
    cluster.operate("session", "close", "job", "--save", first)
    restored = json.loads(cluster.operate("session", "restore", "job", "--from", first, "--json"))["id"]
    machine.mount(small, 1)
    need(cluster.attempt("session", "close", restored, "--save", small / "last").status, "the last save fitted")
    need(cluster.attempt("session", "save", restored, "--out", small / "again").status, "the second save fitted")
    is_closed = wait(lambda: cluster.state(restored) != "unsaved", 3, 0.2)
    demand(not is_closed, "`close --save` has closed a session that no save holds")

"""`session save` and then `session close` must not both succeed and lose inputs, even if the save is still copying."""

import json
import time

from harness import Cluster, apps, case, demand, say, wait_for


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

"""After the cluster's key has been replaced, a host with an empty disk must rejoin, and the old key must stay useless.

Every host takes both steps of docs/changing-a-cluster.md. Their own cluster files are left alone, as that page allows.
"""

import shutil
import time

from harness import Cluster, apps, case, changes, demand, disks, need, say

SECRET = b"the-customers-secret"


def check(is_emptied):
    cluster = Cluster()
    leaked, session = changes.other_operator(cluster, "leaked"), cluster.create("turbine", apps.probe())
    new_key = changes.add_key(cluster)
    # A cluster file holds no secret, so the thief can have version 2.
    shutil.copy(cluster.file, leaked)
    changes.finish_replacing_key(cluster, new_key)
    changes.wait_for_version(cluster, 3)
    cluster.client(session).must_be_served(SECRET)
    need(cluster.attempt("session", "list", file=leaked).status, "the old operator's credential still works everywhere")
    # The holder of the old key signs two more versions, which no host takes.
    for digit in "12":
        cluster.attempt("cluster", "revoke", "credential", digit.rjust(32, "0"), file=leaked)
    need(changes.versions(cluster) == [3, 3, 3], "a host took a version of the retired key too early")

    cluster.restart(2, emptied=is_emptied)
    time.sleep(12)
    roles = ("follower", "standby", "source", "successor")
    has_rejoined = any(cluster.metric(2, f'statite_sessions{{role="{role}"') for role in roles)
    say("apply, with the retired key:", cluster.attempt("cluster", "apply", file=leaked).text)
    time.sleep(15)
    loot = cluster.directory / "loot"
    cluster.attempt("session", "save", "turbine", "--out", loot, file=leaked)
    demand(
        not disks.holds(loot, SECRET),
        f"the retired key read the live session. Versions are {changes.versions(cluster)}",
    )
    demand(has_rejoined, "host 2 did not rejoin by itself")


@case("S2", seconds=40)
def one_host():
    check(is_emptied=True)


@case("S2", seconds=40)
def control():
    check(is_emptied=False)

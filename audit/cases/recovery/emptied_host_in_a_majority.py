"""A change is confirmed on hosts 0 and 1. Host 0 falls silent, and host 1 returns without it, beside host 2, which missed it."""

import json
import shutil

from harness import Cluster, case, changes, demand, wait, wait_for

FINGERPRINT = f"{1:032x}"
REVOKE = "cluster", "revoke", "credential", FINGERPRINT


def confirm_without_host_2(cluster, *words, file):
    cluster.kill(2)
    if cluster.stations.names:
        cluster.operate(*words, file=file)
    else:
        # An old disk could drop it, but an emptied one still must not.
        changes.without_a_majority(cluster, *words, file=file)
    cluster.kill(0, 1)
    cluster.empty(1)


def with_a_new_key(**rest):
    cluster = Cluster(terminals=0, **rest)
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    retire = "cluster", "authority", "retire", "--force", "--key", new_key, "--other-changes", "keep"
    return cluster, changes.other_operator(cluster, "bob"), retire


@case("S230")
def a_retirement_does_not_drop_the_revocation():
    cluster, bob, retire = with_a_new_key(stations=0)
    confirm_without_host_2(cluster, *REVOKE, file=bob)
    cluster.start(1, 2)
    for _ in range(2):
        early = cluster.attempt(*retire)
        demand(early.status == 2 and "h1" in early.text, f"the emptied host counted: {early.text}")
        cluster.restart(1, 2)
    cluster.start(0)
    cluster.operate(*retire)
    demand(FINGERPRINT in cluster.file.read_text(), "the confirmed revocation was dropped")


@case("S230")
def a_rival_does_not_replace_the_layout():
    cluster = Cluster(terminals=0, stations=0)
    cluster.operate(*REVOKE)
    bob = changes.other_operator(cluster, "bob")
    changes.edit(bob, '"farm"', '"farm", "north"')
    confirm_without_host_2(cluster, "cluster", "apply", file=bob)
    cluster.start(1, 2)
    # This gives the rival the higher number.
    cluster.attempt("cluster", "revoke", "credential", f"{2:032x}")
    changes.edit(cluster.file, '"farm"', '"farm", "south"')
    cluster.attempt("cluster", "apply")
    cluster.start(0)
    sites = lambda: json.loads(cluster.operate("cluster", "show", "--json", file=bob))["sites"]
    demand(not wait(lambda: "north" not in sites(), 3, 0.3), "the confirmed site was dropped")


@case("S230")
def it_counts_again_once_it_has_heard_from_the_others():
    cluster = Cluster(7, terminals=0)
    cluster.operate(*REVOKE)
    cluster.restart(1, emptied=True)
    stored = cluster.data(1) / "log/disk-ids"
    wait_for(lambda: stored.exists() and json.loads(stored.read_text())["counts"], "it to catch up by itself", 0.1)
    cluster.kill(0, 2, 3)
    cluster.restart(1)
    revoked = cluster.attempt("cluster", "revoke", "credential", f"{2:032x}")
    demand(revoked.status == 0, revoked.text)


@case("S230")
def stations_bring_an_old_disk_up_to_date():
    cluster, bob, retire = with_a_new_key()
    cluster.freeze(1)
    shutil.copytree(cluster.data(1), cluster.directory / "old")
    cluster.thaw(1)
    confirm_without_host_2(cluster, *REVOKE, file=bob)
    shutil.copytree(cluster.directory / "old", cluster.data(1))
    cluster.start(1, 2)
    cluster.operate(*retire, changes.GIVE_UP)
    demand(FINGERPRINT in cluster.file.read_text(), "the confirmed revocation was dropped")

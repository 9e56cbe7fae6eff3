"""A change that is confirmed while a key is being replaced must outlast that key."""

import json
import time

from harness import Cluster, case, changes, demand, need, say, wait

REVOKE = "cluster", "revoke", "credential", f"{1:032x}"


def retire_through_the_others(cluster, new_key):
    """Returns whether the revocation that only host 0 had is still in force."""
    cluster.kill(0)
    cluster.start(1, 2)
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key, changes.GIVE_UP)
    cluster.start(0)
    return wait(lambda: json.loads(cluster.operate("cluster", "show", "--json"))["revoked"]["credentials"], 10)


@case("S2", seconds=20)
def made_through_a_host_that_the_retirement_misses():
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(1, 2)
    if (first := cluster.attempt(*REVOKE, file=bob)).status != 0:
        say(first.text)
        changes.without_a_majority(cluster, *REVOKE, "--key", new_key, file=bob)
    demand(retire_through_the_others(cluster, new_key), "the revocation was confirmed, and the retirement dropped it")


@case("S2", seconds=25)
def made_through_such_a_host_before_the_key_was_added():
    cluster = Cluster()
    bob = changes.other_operator(cluster, "bob")
    cluster.operate("status")
    cluster.kill(1, 2)
    attempts = [cluster.attempt(*REVOKE, file=bob) for _ in range(2)]
    need(all("in force on 1 host" in it.text for it in attempts), attempts)
    cluster.kill(0)
    cluster.start(1, 2)
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key, running=(1, 2))
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key, changes.GIVE_UP)
    is_kept = REVOKE[-1] in cluster.file.read_text()
    demand(is_kept or all(it.status == 1 for it in attempts), "the revocation was confirmed, and the retirement dropped it")


@case("O82", seconds=15, cores=1)
def a_layout_that_is_applied_while_the_retirement_waits_for_a_silent_host():
    """One host is down, so each step of a command takes 1.5 s."""
    cluster = Cluster(5, terminals=0)
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(4)
    changes.edit(bob, '"farm"', '"farm", "north"')
    apply = cluster.operate_in_background("cluster", "apply", file=bob)
    time.sleep(1.5)
    retired = cluster.attempt("cluster", "authority", "retire", "--key", new_key, "--force", "--other-changes", "keep")
    need("is in force on" in retired.text, retired.text)
    status = apply.wait()
    sites = json.loads(cluster.operate("cluster", "show", "--json"))["sites"]
    demand(status != 0 or "north" in sites, "the site was confirmed, and the retirement dropped it")


@case("S2", seconds=20)
def written_into_the_file_and_applied_through_a_host_that_the_retirement_misses():
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(1, 2)
    bob.write_text(f'{bob.read_text()}\n[revoked]\ncredentials = ["{1:032x}"]\n')
    applied = cluster.attempt("cluster", "apply", file=bob)
    need("is in force on 1 host" in applied.text, applied.text)
    if applied.status != 0:
        say(applied.text)
        changes.without_a_majority(cluster, *REVOKE, "--key", new_key, file=bob)
    demand(retire_through_the_others(cluster, new_key), "the revocation was confirmed, and the retirement dropped it")

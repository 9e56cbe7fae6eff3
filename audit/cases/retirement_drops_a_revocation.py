"""A change that is confirmed while a key is being replaced must outlast that key."""

import json
import time

from harness import Cluster, case, changes, demand, need, say, wait


@case("S2", seconds=20)
def made_through_a_host_that_the_retirement_misses():
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    bob = changes.other_operator(cluster, "bob")
    revoke = lambda *flags: cluster.attempt("cluster", "revoke", "credential", f"{1:032x}", *flags, file=bob)
    cluster.kill(1, 2)
    if (first := revoke()).status != 0:
        say(first.text)
        need(revoke("--key", new_key).status == 0, "the advice does not work")
    cluster.kill(0)
    cluster.start(1, 2)
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key)
    cluster.start(0)
    revoked = lambda: json.loads(cluster.operate("cluster", "show", "--json"))["revoked"]["credentials"]
    demand(wait(revoked, 10), "the revocation was confirmed, and the retirement dropped it")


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
        cluster.operate("cluster", "revoke", "credential", f"{1:032x}", "--key", new_key, file=bob)
    cluster.kill(0)
    cluster.start(1, 2)
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key)
    cluster.start(0)
    revoked = lambda: json.loads(cluster.operate("cluster", "show", "--json"))["revoked"]["credentials"]
    demand(wait(revoked, 10), "the revocation was confirmed, and the retirement dropped it")

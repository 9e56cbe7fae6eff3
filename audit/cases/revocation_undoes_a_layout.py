"""A site that `apply` has confirmed must not be removed by another operator's revocation, which changes no site."""

import json

from harness import Cluster, case, changes, demand, expected_to_fail, say


def sites(cluster):
    return json.loads(cluster.operate("cluster", "show", "--json"))["sites"]


def revoke(number):
    return "cluster", "revoke", "credential", f"{number:032x}"


def add_site(cluster, site):
    changes.edit(cluster.file, '"farm"', f'"farm", "{site}"')
    cluster.operate("cluster", "apply")


def revoke_while_no_host_answers(revocations):
    cluster = Cluster()
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(*cluster.hosts)
    for number in range(revocations):
        say(cluster.attempt(*revoke(number + 1), file=bob).text)
    cluster.start(*cluster.hosts)
    add_site(cluster, "north")
    say(cluster.attempt("cluster", "apply", file=bob).text)
    demand("north" in sites(cluster), "the site was confirmed, and the advised `apply` of an unedited file removed it")
    revoked = json.loads(cluster.operate("cluster", "show", "--json"))["revoked"]["credentials"]
    demand(len(revoked) == revocations, f"of {revocations} revocations, these are in force: {revoked}")


@case("O81")
def made_while_no_host_answered():
    revoke_while_no_host_answers(2)


@case("O81")
def control():
    revoke_while_no_host_answers(0)


@case("O82", seconds=30)
@expected_to_fail("a rival version removed it")
def made_on_other_hosts():
    """Each operator reaches only hosts that the other does not. Which version wins is decided by a hash."""
    cluster = Cluster(4)
    for attempt in range(20):
        bob = changes.other_operator(cluster, f"bob-{attempt}")
        cluster.kill(0, 1)
        cluster.operate(*revoke(attempt + 1), file=bob)
        cluster.kill(2, 3)
        cluster.start(0, 1)
        changes.edit(cluster.file, '"farm"', f'"farm", "north{attempt}"')
        cluster.operate("cluster", "apply")
        cluster.start(2, 3)
        demand(f"north{attempt}" in sites(cluster), "the site was confirmed, and a rival version removed it")
        cluster.operate("cluster", "apply")

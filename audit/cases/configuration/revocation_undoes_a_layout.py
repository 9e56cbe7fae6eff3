"""A site that `apply` has confirmed must not be removed by another operator's revocation, which changes no site."""

import json
import re

from harness import Cluster, case, changes, demand, need, say


def sites(cluster):
    return json.loads(cluster.operate("cluster", "show", "--json"))["sites"]


def revoke(number):
    return "cluster", "revoke", "credential", f"{number:032x}"


def add_site(cluster, site):
    changes.edit(cluster.file, '"farm"', f'"farm", "{site}"')
    cluster.operate("cluster", "apply")


def force_site(cluster, site, file=None):
    changes.edit(file or cluster.file, '"farm"', f'"farm", "{site}"')
    changes.without_a_majority(cluster, "cluster", "apply", "--without-majority", file=file)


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


@case("O82", seconds=210)
def made_on_other_hosts():
    """Each operator reaches only hosts that the other does not. Which version wins is decided by a hash."""
    cluster = Cluster(4)
    for attempt in range(20):
        bob = changes.other_operator(cluster, f"bob-{attempt}")
        cluster.kill(0, 1)
        changes.without_a_majority(cluster, *revoke(attempt + 1), file=bob)
        cluster.kill(2, 3)
        cluster.start(0, 1)
        changes.edit(cluster.file, '"farm"', f'"farm", "north{attempt}"')
        changes.without_a_majority(cluster, "cluster", "apply", "--without-majority")
        cluster.start(2, 3)
        demand(f"north{attempt}" in sites(cluster), "the site was confirmed, and a rival version removed it")
        cluster.operate("cluster", "apply")


def on_other_hosts(cluster, first, second):
    """Does each with two hosts that the other does not reach, and then starts all four."""
    cluster.kill(0, 1)
    first()
    cluster.kill(2, 3)
    cluster.start(0, 1)
    second()
    cluster.start(2, 3)


@case("O82")
def with_a_higher_number_and_then_applied():
    cluster = Cluster(4)
    bob = changes.other_operator(cluster, "bob")
    on_other_hosts(cluster, lambda: [changes.without_a_majority(cluster, *revoke(n), file=bob) for n in (1, 2)], lambda: force_site(cluster, "north"))
    cluster.operate("cluster", "apply", file=bob)
    demand("north" in sites(cluster), "the site was confirmed, and revocations removed it")


@case("O82")
def made_by_the_same_operator():
    cluster = Cluster(4)
    on_other_hosts(cluster, lambda: force_site(cluster, "north"), lambda: changes.without_a_majority(cluster, *revoke(1)))
    demand("north" in sites(cluster), "the site was confirmed, and its own operator's revocation removed it")


def revoke_on_hosts_that_lack_a_removal(before_the_removal, after_it):
    """Two silent hosts may hold sessions of any site, so the removal of one seems to strand them."""
    cluster = Cluster(4)
    add_site(cluster, "north")
    before_the_removal(cluster)

    def replace_site():
        changes.edit(cluster.file, '"north"', '"south"')
        changes.without_a_majority(cluster, "cluster", "apply", "--force", "--without-majority")
        after_it(cluster)

    def revoke_there():
        done = cluster.attempt(*revoke(1))
        need(done.status == 1 and "in force on 2 hosts" in done.text, done.text)

    on_other_hosts(cluster, replace_site, revoke_there)
    demand("south" in sites(cluster), "the site was confirmed, and its own operator's revocation removed it")
    return cluster


@case("O82")
def made_after_a_change_that_seems_to_strand_sessions():
    cluster = revoke_on_hosts_that_lack_a_removal(lambda _: None, lambda it: changes.without_a_majority(it, *revoke(2)))
    cluster.operate("cluster", "apply")
    shown = json.loads(cluster.operate("cluster", "show", "--json"))
    demand("south" in shown["sites"] and len(shown["revoked"]["credentials"]) == 2, f"a change is missing: {shown}")


@case("O82")
def made_after_such_a_change_while_a_key_is_replaced():
    revoke_on_hosts_that_lack_a_removal(changes.add_key, lambda _: None)


@case("O82", seconds=30)
def made_after_such_a_change_and_a_new_key_that_the_hosts_lack():
    cluster = Cluster(4)
    add_site(cluster, "north")

    def replace_site_and_add_key():
        changes.edit(cluster.file, '"north"', '"south"')
        changes.without_a_majority(cluster, "cluster", "apply", "--force", "--without-majority")
        changes.add_key(cluster)

    on_other_hosts(cluster, replace_site_and_add_key, lambda: say(cluster.attempt(*revoke(1)).text))
    demand("south" in sites(cluster), "the site was confirmed, and its own operator's revocation removed it")
    cluster.operate(*revoke(1))


@case("O82", seconds=20)
def a_key_is_retired_through_a_host_that_lacks_the_change():
    cluster = Cluster()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(0)
    add_site(cluster, "north")
    cluster.kill(1, 2)
    cluster.start(0)
    say(cluster.attempt("cluster", "authority", "retire", "--force", "--key", new_key, file=bob).text)
    cluster.start(1, 2)
    demand("north" in sites(cluster), "the site was confirmed, and a retirement that had not seen it removed it")


def apply_while_another_is_held_up(cluster, bob, site, other_site):
    text = bob.read_text().replace('"farm"', f'"farm", "{other_site}"', 1)
    return changes.apply_held_up(cluster, bob, text, lambda: add_site(cluster, site))


@case("O82")
def overlapping_applies():
    cluster = Cluster()
    for attempt in range(10):
        bob = changes.other_operator(cluster, f"bob-{attempt}")
        status = apply_while_another_is_held_up(cluster, bob, f"north{attempt}", f"south{attempt}")
        demand(f"north{attempt}" in sites(cluster), "the site was confirmed, and an `apply` that had not seen it removed it")
        demand(status != 0, "the `apply` that lost was confirmed")
        cluster.operate("cluster", "pull", file=bob)
        demand(f"north{attempt}" in bob.read_text(), "the operator who lost cannot pull the winner")


@case("O82", seconds=15)
def applies_on_other_hosts():
    cluster = Cluster(4)
    bob, statuses = changes.other_operator(cluster, "bob"), []
    changes.edit(bob, '"farm"', '"farm", "south"')
    changes.edit(cluster.file, '"farm"', '"farm", "north"')
    on_other_hosts(cluster, *(lambda it=it: statuses.append(cluster.attempt("cluster", "apply", file=it).status) for it in (bob, cluster.file)))
    demand(any(statuses) or {"north", "south"} <= set(sites(cluster)), "both were confirmed, and one site is gone")


def remove_hosts(file, digits):
    file.write_text(re.sub(rf"\[\[book.hosts\]\]\nhost = [{digits}]\n(?:[a-z].*\n)*", "", file.read_text()))


def force_removal_of_3_and_4(cluster, file):
    cluster.kill(2, 3, 4)
    remove_hosts(file, "34")
    done = cluster.attempt("cluster", "apply", "--force", "--without-majority", file=file)
    need("in force on 2 hosts" in done.text, done.text)


@case("O82", seconds=25)
def applies_after_a_removal_of_hosts_that_few_have():
    cluster = Cluster(5)
    bob, statuses = changes.other_operator(cluster, "bob"), []
    force_removal_of_3_and_4(cluster, bob)
    changes.edit(bob, '"farm"', '"farm", "south"')
    changes.edit(cluster.file, '"farm"', '"farm", "north"')
    statuses.append(cluster.attempt("cluster", "apply", file=bob).status)
    cluster.kill(0, 1)
    cluster.start(2, 3, 4)
    statuses.append(cluster.attempt("cluster", "apply").status)
    cluster.start(0, 1)
    demand(any(statuses) or {"north", "south"} <= set(sites(cluster)), "both were confirmed, and one site is gone")


@case("O82", seconds=25)
def changes_without_a_majority_that_have_higher_numbers():
    cluster = Cluster(5)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(2, 3, 4)
    for site in ("south", "west"):
        changes.edit(bob, '"farm"', f'"farm", "{site}"')
        done = cluster.attempt("cluster", "apply", "--without-majority", file=bob)
        need("in force on 2 hosts" in done.text, done.text)
    cluster.kill(0, 1)
    cluster.start(2, 3, 4)
    changes.edit(cluster.file, '"farm"', '"farm", "north"')
    cluster.operate("cluster", "apply", changes.GIVE_UP)
    cluster.start(0, 1)
    demand("north" in sites(cluster), "the site was confirmed, and a change without a majority removed it")
    cluster.operate("cluster", "apply", file=bob)
    demand("north" in sites(cluster), "the site was confirmed, and the advised `apply` removed it")


@case("O82", seconds=15)
def removed_hosts_stop_counting_once_that_is_confirmed():
    cluster = Cluster(7, terminals=0)
    remove_hosts(cluster.file, "3456")
    cluster.operate("cluster", "apply")
    cluster.kill(*cluster.hosts)
    cluster.start(0, 1)
    changes.edit(cluster.file, '"farm"', '"farm", "north"')
    done = cluster.attempt("cluster", "apply", changes.GIVE_UP)
    demand(done.status == 0, done.text)


@case("O82", seconds=40)
def hosts_that_are_lost_for_good_stop_counting_once_the_key_is_replaced():
    cluster = Cluster(5, terminals=0)
    force_removal_of_3_and_4(cluster, cluster.file)
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key, running=(0, 1))
    retired = cluster.attempt("cluster", "authority", "retire", "--force", "--without-majority", "--key", new_key)
    demand(retired.status == 1 and "in force on 2 hosts" in retired.text, retired.text)
    done = cluster.attempt("cluster", "apply", "--key", new_key)
    demand(done.status == 0, done.text)

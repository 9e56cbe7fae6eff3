"""`apply` exits with 0: "No change that was made without knowing of it can replace it."

Host 0 keeps the change on a sound disk, and is silent. The stations are put back. A second operator's `apply`, which
gives up no host, must be refused or keep the change.
"""

import json

from confirmed_change_is_dropped import FINGERPRINT, add_south, rival_beside_an_old_disk
from harness import Cluster, case, changes, demand, expected_to_fail, say, wait, wait_for


def sites(cluster):
    return json.loads(cluster.operate("cluster", "show", "--json"))["sites"]


def try_a_rival(cluster):
    """Hosts and stations need a moment to compare, so a refusal counts only if it lasts."""
    wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "the stations to be up", 0.2)
    tries = [add_south(cluster, cluster.file)]
    wait(lambda: tries[-1].status == 0 or tries.append(cluster.attempt("cluster", "apply")), 8, 0.5)
    say("apply", tries[-1].status, tries[-1].text)
    return tries[-1].status


def two_hosts_are_emptied(stations_go_back):
    cluster = Cluster(terminals=0)
    cluster.operate("cluster", "revoke", "credential", FINGERPRINT)
    bob = changes.other_operator(cluster, "bob")
    changes.edit(bob, '["farm"', '["farm", "north"')
    cluster.stations.back_up()
    cluster.kill(2)
    cluster.operate("cluster", "apply", file=bob)
    cluster.kill(0, 1)
    if stations_go_back:
        cluster.stations.forget()
    cluster.empty(1, 2)
    cluster.start(1, 2)
    # This gives the rival the higher number.
    cluster.attempt("cluster", "revoke", "credential", f"{2:032x}")
    status = try_a_rival(cluster)
    cluster.start(0)
    wait_for(lambda: len(set(changes.versions(cluster))) == 1, "the hosts to agree", 0.2)
    found = sites(cluster)
    demand("north" in found, f"the confirmed site is gone: the rival exited with {status}, and the sites are {found}")


@case("S3061", seconds=35)
@expected_to_fail("the confirmed site is gone")
def two_empty_disks_look_like_a_first_start():
    two_hosts_are_emptied(stations_go_back=True)


@case("S3061", seconds=35)
def control():
    two_hosts_are_emptied(stations_go_back=False)


def the_silent_host_is_revoked(restarts):
    cluster, _ = rival_beside_an_old_disk(stations_return=True)
    cluster.operate("cluster", "pull", "--force")
    say(cluster.operate("cluster", "revoke", "host", 0))
    if restarts:
        cluster.restart(1, 2)
    if try_a_rival(cluster) == 0:
        found = sites(cluster)
        demand("north" in found, f"the confirmed site is gone: the rival exited with 0, and the sites are {found}")


@case("S3061", seconds=45)
def a_revoked_host_is_not_awaited_after_another_restart():
    the_silent_host_is_revoked(restarts=True)


@case("S3061", seconds=45)
def control_without_the_restart():
    the_silent_host_is_revoked(restarts=False)

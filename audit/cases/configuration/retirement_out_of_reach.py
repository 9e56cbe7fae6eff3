"""Hosts 3 and 4 of five are down while the others confirm something, and return once those have fallen silent.

A station tells them of it. Without one, they are left exactly as if it had not happened.
"""

import shutil
import time

from harness import Cluster, case, changes, demand, machine, wait, wait_for

MOST, REST = (0, 1, 2), (3, 4)
FINGERPRINT = f"{1:032x}"
REVOKE = "cluster", "revoke", "credential", FINGERPRINT
RETIRE = "cluster", "authority", "retire", "--force"


def with_a_new_key():
    cluster = Cluster(5, terminals=0)
    new_key = changes.add_key(cluster)
    holder = changes.other_operator(cluster, "holder")
    changes.renew_all(cluster, new_key)
    cluster.kill(*REST)
    return cluster, new_key, holder


@case("S2")
def a_retirement_without_a_majority_keeps_a_revocation_that_a_station_has():
    cluster, new_key, bob = with_a_new_key()
    cluster.operate(*REVOKE, file=bob)
    cluster.kill(*MOST)
    cluster.stations.kill("farm/1")
    cluster.start(*REST)
    retired = cluster.attempt(*RETIRE, "--without-majority", "--key", new_key, "--other-changes", "keep")
    demand("is in force on 2 hosts" in retired.text, retired.text)
    demand(FINGERPRINT in cluster.file.read_text(), "the confirmed revocation was dropped")


@case("S2")
def hosts_that_missed_the_retirement_together_hear_of_it_from_a_station():
    cluster, new_key, holder = with_a_new_key()
    cluster.operate(*RETIRE, "--key", new_key)
    cluster.kill(*MOST)
    cluster.start(*REST)
    is_served = lambda: "2 of 5 hosts answer" in cluster.attempt("status", file=holder).text
    demand(not wait(is_served, 4, 0.2), "the retired key is accepted")


def as_the_rest_see_it(cluster, operator):
    """Starts them alone from their saved disks, and returns the configuration that they give the old key's holder."""
    cluster.kill(*cluster.processes)
    for host in REST:
        shutil.rmtree(cluster.data(host), ignore_errors=True)
        if (saved := cluster.directory / "saved" / str(host)).exists():
            shutil.copytree(saved, cluster.data(host))
    cluster.start(*REST)
    wait_for(lambda: "2 of 5 hosts answer" in cluster.attempt("status", file=operator).text, "them to answer", 0.2)
    cluster.operate("cluster", "pull", file=operator)
    health = [cluster.page(host, "health") for host in REST]
    cluster.kill(*REST)
    return operator.read_text(), health


def replace_the_key(cluster):
    new_key = changes.add_key(cluster)
    machine.run("keys", "renew", "--key", new_key, *(cluster.directory / f"host-{host}.credential" for host in MOST))
    cluster.reload(*MOST)
    changes.without_a_majority(cluster, *RETIRE, "--key", new_key, changes.GIVE_UP)


def reissue(cluster):
    """An operator does this for a new machine, and the holder of a leaked key in order to pose as that host."""
    cluster.kill(4)
    (credential := cluster.directory / "host-4.credential").unlink()
    machine.run("keys", "host", 4, "--key", cluster.key, "--out", credential)
    cluster.start(4)
    # Neighbours challenge each other every 5 s.
    time.sleep(7)


def compare_histories(missed, before=lambda cluster: None, emptied=()):
    """In the first history nothing was missed, so the two hosts are all that is left, and must serve their operator."""
    cluster = Cluster(5, terminals=0, stations=0)
    operator = changes.other_operator(cluster, "old")
    cluster.operate("status")
    before(cluster)
    cluster.kill(*REST)
    cluster.empty(*emptied)
    for host in set(REST) - set(emptied):
        shutil.copytree(cluster.data(host), cluster.directory / "saved" / str(host))
    without = as_the_rest_see_it(cluster, operator)
    cluster.start(*MOST)
    missed(cluster)
    demand(as_the_rest_see_it(cluster, operator) == without, "the two histories can be told apart after all")


@case("S2", seconds=25)
def otherwise_a_missed_retirement_leaves_no_trace():
    compare_histories(replace_the_key)


@case("S2", seconds=25)
def nor_on_an_empty_disk_whose_first_peer_has_a_new_credential_of_the_old_key():
    compare_histories(replace_the_key, before=reissue, emptied=REST)


@case("S2", seconds=25)
def nor_beside_such_a_peer_that_became_known_before():
    compare_histories(replace_the_key, before=reissue)


@case("S2", seconds=25)
def nor_does_a_missed_revocation():
    compare_histories(lambda cluster: changes.without_a_majority(cluster, *REVOKE))

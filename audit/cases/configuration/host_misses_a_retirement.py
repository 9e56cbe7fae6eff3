"""A host that has missed a key's retirement, and reaches no other, must not serve that key's holder."""

import shutil
import time

from harness import Cluster, apps, case, changes, demand, disks, machine, need, say, wait

SECRET = b"the-customers-secret"


def retire_without_host_2(take_away, **settings):
    cluster = Cluster(**settings)
    leaked = changes.other_operator(cluster, "leaked")
    _, client = cluster.serve("turbine", apps.probe())
    client.must_be_served(SECRET)
    client.must_be_served()
    need(wait(lambda: disks.holds(cluster.data(2), SECRET), 10), "host 2 does not have the input")
    take_away(cluster, 2)
    new_key = changes.add_key(cluster)
    machine.run("keys", "renew", "--key", new_key, *(cluster.directory / f"host-{host}.credential" for host in (0, 1)))
    cluster.reload(0, 1)
    # The stations still have credentials of the old key, so none takes it.
    changes.without_a_majority(cluster, "cluster", "authority", "retire", "--force", "--key", new_key)
    cluster.kill(0, 1)
    return cluster, leaked


def demand_refusals(cluster, leaked):
    loot = cluster.directory / "loot"
    say(cluster.attempt("session", "save", "turbine", "--out", loot, file=leaked).text)
    demand(not disks.holds(loot, SECRET), "the retired key read the session")
    say(cluster.attempt("cluster", "revoke", "credential", f"{1:032x}", file=leaked).text)
    demand(not wait(lambda: changes.versions(cluster, [2]) != [1], 3), "the retired key changed the configuration")


@case("S2", seconds=25)
def while_it_is_down():
    cluster, leaked = retire_without_host_2(Cluster.kill)
    cluster.start(2)
    demand_refusals(cluster, leaked)


@case("S2", seconds=25)
def while_it_is_frozen():
    cluster, leaked = retire_without_host_2(Cluster.freeze)
    cluster.thaw(2)
    demand_refusals(cluster, leaked)


@case("S2", seconds=25)
def and_the_holder_runs_hosts_at_its_peers_addresses():
    cluster, leaked = retire_without_host_2(Cluster.kill)
    cluster.empty(0, 1)
    for host in (0, 1):
        issued = leaked.with_name(f"host-{host}.credential")
        machine.run("keys", "host", host, "--key", leaked.with_name("cluster.key"), "--out", issued)
        shutil.copy(issued, cluster.directory)
    cluster.start(*cluster.hosts)
    demand_refusals(cluster, leaked)


@case("S2", seconds=20)
def a_host_whose_neighbours_stay_dead_needs_no_operator():
    cluster = Cluster(12, terminals=0)
    # Hosts tell each other of further hosts' keys every 5 s, and store their first keys within 13 s.
    time.sleep(16)
    cluster.kill(*cluster.hosts)
    machine.run("keys", "renew", "--key", cluster.key, *cluster.directory.glob("host-*.credential"))
    cluster.start(0, 6)
    answers = lambda: "2 of 12" in cluster.attempt("status", file=cluster.file).text
    demand(wait(answers, 10), "the two hosts that are left did not find each other")

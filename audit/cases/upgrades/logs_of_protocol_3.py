"""Logs from before stations are recovered after an upgrade on an operator's word, and not on that of other hosts.

The archives were written by commit 0a8102b. `session` has a session on hosts 0 to 2 that no client has joined. `recoveries` has one
that has been through 19 power cuts, and left a tombstone on a drained host after the first.
"""

import shutil

from harness import Cluster, case, demand, machine, sleep_until, wait, wait_for
from harness.histories import wait_for_an_operator


def upgraded(hosts, archive):
    """No host is running. Every disk is older than the cluster, and one without a session has only its mark, as it had then."""
    cluster = Cluster(hosts, steppable_clocks=True)
    cluster.kill(*cluster.hosts)
    for path in list(cluster.directory.glob("data/*/log/*")):
        if path.suffix == ".owner":
            path.rename(path.with_stem(f"{path.stem.rpartition('-')[0]}-{int(cluster.epoch) - 60}"))
        else:
            path.unlink()
    shutil.unpack_archive(machine.FILES / f"protocol-3-{archive}.tar.xz", cluster.directory / "data")
    return cluster


def only_session(cluster):
    return wait_for(cluster.sessions, "the session to be listed", every=0.2)[0]["id"]


def seed(cluster, session):
    wait_for_an_operator(cluster, session)
    cluster.operate("cluster", "add-stations", "--disks-are-current")


def is_served_beside(harm, seconds):
    """Hosts 3 to 5 may have been a later crew. The log ends about 2 s after the cluster's epoch."""
    cluster = upgraded(6, "session")
    sleep_until(cluster.epoch + 15)
    for host in (3, 4, 5):
        harm(cluster, host)
    cluster.start(*cluster.hosts)
    client = cluster.client(only_session(cluster))
    return wait(lambda: client.served, seconds)


def replace_the_disks_and_lose_the_time(cluster, host):
    cluster.empty(host)
    cluster.step_clock(host, -600)


def lose_the_segments(cluster, host):
    shutil.copy(cluster.data(0) / "log/statite.bounds", cluster.data(host) / "log")


@case("R65", seconds=45)
def beside_new_disks_with_slow_clocks():
    demand(not is_served_beside(replace_the_disks_and_lose_the_time, 25), "the former crew serves")


@case("R65", seconds=45)
def beside_logs_without_their_segments():
    demand(not is_served_beside(lose_the_segments, 25), "the former crew serves")


@case("R65", seconds=45)
def beside_such_hosts_that_have_restarted():
    def and_restart(cluster, host):
        replace_the_disks_and_lose_the_time(cluster, host)
        cluster.start(host)
        cluster.kill(host)

    demand(not is_served_beside(and_restart, 60), "the former crew serves")


@case("R65", seconds=45)
def beside_logs_that_have_lost_all_but_their_marks():
    """Those are just what the earlier build left of a host that never had a session."""
    demand(not is_served_beside(lambda cluster, host: None, 25), "the former crew serves")


@case("R65", seconds=20)
def control():
    cluster = upgraded(3, "session")
    cluster.start(*cluster.hosts)
    session = only_session(cluster)
    client = cluster.client(session)
    seed(cluster, session)
    demand(wait(lambda: client.served, 60), "the upgrade has stopped the session")


@case("R65", seconds=10)
def beside_idle_hosts_on_an_operators_word():
    """The stations then have marks, so the next power cut needs no operator."""
    cluster = upgraded(6, "session")
    cluster.start(*cluster.hosts)
    session = only_session(cluster)
    client = cluster.client(session)
    wait_for(lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0, "the resumption", 0.5)
    demand(wait(lambda: client.served, 60), "the upgrade has stopped the session")
    client.must_be_served(b"hello")
    cluster.wait_until_whole(session)
    cluster.restart(*cluster.hosts)
    client.must_be_served(b"hello")


@case("R64", seconds=10)
def after_many_recoveries():
    cluster = upgraded(4, "recoveries")
    cluster.start(*cluster.hosts)
    session = only_session(cluster)
    seed(cluster, session)
    demand(wait(lambda: cluster.state(session) == "serving", 30, every=0.3), cluster.show(session).get("waits_for"))
    waits_for = lambda: cluster.show(session).get("waits_for") or ""
    demand(not wait(lambda: "operator" in waits_for(), 5, every=0.3), waits_for())

"""`close --force` must not succeed before any host has the tombstone on disk."""

import resource
import time

from harness import Cluster, Service, apps, case, demand, say


def check(disks_fail):
    cluster = Cluster(3, keys="file_pool_mib = 8")
    service = Service(cluster)
    session, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_answered(*[b"x"] * 10)
    client.leave()
    time.sleep(3)
    if disks_fail:
        for host in cluster.hosts:
            resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    close = cluster.attempt("session", "close", "job", "--force")
    say(close)
    time.sleep(5)
    say(cluster.attempt("session", "close", session), cluster.attempt("session", "list"))
    cluster.restart(*cluster.hosts)
    client.come_back()
    is_served = client.is_served(15, b"E")
    time.sleep(1)
    say(client, cluster.attempt("session", "list").text)
    demand(close.status or not is_served, f"`close --force` said that it is closed, and it serves again, with {service.applied(session)} new effect")


@case("O106", seconds=30)
def while_writes_fail():
    check(True)


@case("O106", seconds=30)
def control():
    check(False)


@case("O106", seconds=25)
def repeated_while_writes_fail_on_two():
    cluster = Cluster(3, keys="file_pool_mib = 8")
    session, _ = cluster.serve("job", apps.probe())
    for host in (0, 1):
        resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for name in ("job", session):
        close = cluster.attempt("session", "close", "--force", name)
        demand(close.status != 0, f"one disk has the tombstone, and the command says: {close.text}")

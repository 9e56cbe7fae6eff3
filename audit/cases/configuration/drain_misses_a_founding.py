"""A host that a drain has declared free to stop must take no session, even one for which it had been reserved."""

from harness import Cluster, apps, case, demand, need, say, wait_for


def check(drains_during_the_upload):
    cluster = Cluster(5)
    saved = cluster.directory / "saved"
    _, client = cluster.serve("job", apps.notes(256))
    client.must_be_answered(apps.note("a"))
    cluster.operate("session", "close", "job", "--save", saved)
    wait_for(lambda: not cluster.sessions(), "the original to be deleted", every=0.3)

    restore = cluster.operate_in_background("session", "restore", "job", "--from", saved)
    receivers = lambda: [host for host in cluster.hosts if any(cluster.data(host).glob("bases/*.draft"))]
    drained = wait_for(lambda: len(found := receivers()) >= 2 and found[:2], "the upload", every=0.002)
    if not drains_during_the_upload:
        restore.wait()
    for host in drained:
        say(cluster.operate("host", "drain", host))
    need(restore.wait() == 0, cluster.log("operator"))
    say(cluster.log("operator").splitlines()[0])

    client = cluster.client("job")
    client.must_be_served(apps.note("b"))
    cluster.kill(*drained)
    demand(client.is_served(20, apps.note("c")), f"stopping the drained hosts {drained} stopped the session: {client}")


@case("O29", seconds=45, memory_gib=5)
def during_a_restore():
    check(True)


@case("O29", seconds=25, memory_gib=5)
def control():
    check(False)

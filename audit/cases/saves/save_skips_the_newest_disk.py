"""The advised way out (save, close by force, restore) must keep acknowledged inputs that an answering host holds.

Hosts 0 and 1 come back from backups, and host 2 without its disk. Its disk is then mounted again, with every input.
"""

import shutil
import time

from harness import Cluster, Service, apps, case, demand, say, wait_for


@case("O37", seconds=20)
def disk_returns_after_the_recovery():
    cluster = Cluster()
    service, saved = Service(cluster, keeps_position=True), cluster.directory / "saved"
    aside = lambda host: cluster.directory / f"aside-{host}"
    session, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served(*[b"E"] * 10)
    time.sleep(1)
    for host in (0, 1):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), aside(host))
        cluster.thaw(host)
    client.must_be_served(*[b"E"] * 100)
    wait_for(lambda: service.applied(session) == 110, "the effects")
    time.sleep(1)

    cluster.kill(0, 1, 2)
    for host in (0, 1):
        cluster.empty(host)
        aside(host).rename(cluster.data(host))
    cluster.data(2).rename(aside(2))
    cluster.start(0, 1, 2)
    wait_for(lambda: cluster.state(session) == "disputed", "the dispute", every=0.2)
    cluster.kill(2)
    cluster.empty(2)
    aside(2).rename(cluster.data(2))
    cluster.start(2)
    # Time for the recovered crew to reach it.
    time.sleep(3)
    say(cluster.attempt("session", "show", "job", "--handovers", 0).output)

    say(cluster.operate("session", "save", "job", "--out", saved))
    closing = cluster.operate("session", "close", "job", "--force")
    wait_for(lambda: not cluster.sessions(), "every host to delete it", every=0.3)
    say(cluster.operate("session", "restore", "job", "--from", saved))
    held = int.from_bytes(cluster.client("job").must_be_answered(b"count")[:8], "little") - 1
    demand(held >= client.acknowledged, f"host 2 held all {client.acknowledged} acknowledged inputs, and the save has {held}")
    demand("h2 holds entries" in closing, f"the close did not say what it deletes: {closing}")

"""One host that holds the session is enough for a save, even if it has logged an upgrade whose bundle it has yet to fetch."""

import time

from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, machine, say


def check(is_cut):
    cluster = Cluster(3, keys="file_pool_mib = 8", has_network=True)
    session, client = cluster.serve("job", apps.probe())
    client.must_be_answered(*[b"x"] * 100)
    last = max(host for host in cluster.hosts if host != client.source)
    others = [host for host in cluster.hosts if host != last]
    if is_cut:
        cluster.network.impose([(FIRST_HOST + host, FIRST_HOST + last) for host in others], loss=1, only_bulk=True)
    cluster.operate("session", "upgrade", "job", "--app", apps.probe(limits="memory_mib = 32"))
    client.must_be_answered(b"x")
    time.sleep(1)
    cluster.kill(*others)
    cluster.lose(0)
    time.sleep(3)
    say(cluster.attempt("session", "show", "job", "--handovers", 0).text)
    save = cluster.attempt("session", "save", "job", "--out", cluster.directory / "saved")
    say(save)
    demand(save.status != 2, f"host {last} has the old bundle and all 100 inputs, and nothing can be saved: {save.text}")
    demand(save.status == 0 or "left out" in save.text, save.text)
    replay = machine.attempt("replay", cluster.directory / "saved")
    demand(replay.status == 0, replay.text)


@case("O107")
def bundle_has_not_arrived():
    check(True)


@case("O107")
def control():
    check(False)

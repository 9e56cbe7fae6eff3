"""A restore must not start its session before two of the original's voters have the new owner on disk."""

import json
import resource
import shutil
import time

from harness import Cluster, apps, case, demand, say, wait_for


def check(write_fails, is_put_back=False):
    cluster = Cluster(6, keys="file_pool_mib = 8")
    drain = lambda hosts, *flags: [cluster.operate("host", "drain", host, *flags) for host in hosts]
    drain([3, 4, 5])
    _, client = cluster.serve("job", apps.probe())
    client.must_be_answered(b"x")
    saved = cluster.directory / "saved"
    cluster.operate("session", "close", "job", "--save", saved)
    wait_for(lambda: not cluster.sessions(), "the original to be deleted", every=0.3)
    time.sleep(2)
    drain([3, 4, 5], "--undo")
    drain([0, 1, 2])
    shutil.copytree(cluster.data(1), cluster.directory / "backup")
    if write_fails:
        resource.prlimit(cluster.processes[1].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    first = cluster.attempt("session", "restore", "first", "--from", saved, "--json")
    say(first.status, first.text[:200])
    demand(first.status == 0 or write_fails, first.text)
    if first.status:
        return
    one = cluster.client(json.loads(first.output)["id"])
    one.must_be_answered(b"x")
    cluster.freeze(3, 4, 5)
    # While the copy is out of reach, one disk is replaced, and the host whose write failed is restarted.
    cluster.kill(1)
    if is_put_back:
        shutil.rmtree(cluster.data(1))
        shutil.copytree(cluster.directory / "backup", cluster.data(1))
    cluster.start(1)
    cluster.restart(0, emptied=True)
    drain([2], "--undo")
    time.sleep(3)
    second = cluster.attempt("session", "restore", "second", "--from", saved, "--json")
    cluster.thaw(3, 4, 5)
    say(second.status, second.text[:400])
    if second.status == 0:
        two = cluster.client(json.loads(second.output)["id"])
        time.sleep(5)
        demand(not (one.is_served(15) and two.is_served(15)), f"two copies serve, and no flag was given: {[(it['name'], it['state']) for it in cluster.sessions()]}")


@case("O110", seconds=25)
def second_voters_write_fails():
    check(True)


@case("O110", seconds=25)
def second_voters_disk_is_put_back():
    check(False, is_put_back=True)

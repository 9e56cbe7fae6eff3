"""Of a session and its restored copy only one runs, while the copy is in reach, whatever the original's disks hold."""

import shutil
import time

from harness import Cluster, apps, case, demand, say, sky_of, wait_for


def check(puts_back):
    cluster = Cluster(6, sky_of([(-10, end) for end in (5000, 5100, 5200, 90000, 91000, 92000)]), start=False)
    cluster.start(0, 1, 2, "t0")
    # Their disks must not be new, which would hold the original up by itself.
    cluster.start(3, 4, 5)
    cluster.operate("status")
    cluster.kill(3, 4, 5)
    saved, backup = cluster.directory / "saved", lambda host: cluster.directory / f"backup-{host}"
    _, old = cluster.serve("job", apps.probe())
    old.must_be_answered(b"a")
    time.sleep(1)
    old.leave()
    time.sleep(1)
    for host in (0, 1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), backup(host))
        cluster.thaw(host)
    cluster.operate("session", "close", "job", "--save", saved)
    for host in (0, 1, 2):
        cluster.operate("host", "drain", host)
    wait_for(lambda: not cluster.sessions(), "the original to be deleted", every=0.3)
    cluster.start(3, 4, 5)
    say(cluster.operate("session", "restore", "job", "--from", saved))
    new = cluster.client("job")
    new.must_be_answered(b"b")

    cluster.kill(0, 1, 2)
    for host in puts_back:
        cluster.empty(host)
        backup(host).rename(cluster.data(host))
    cluster.start(0, 1, 2)
    old.come_back()
    answers = old.answer_to(15, b"x"), new.answer_to(5, b"y")
    say(cluster.attempt("session", "list").output, "\n", old)
    demand(not all(answers), f"the closed original and its copy both serve: {answers}")


@case("R32", seconds=40)
def from_backups():
    check((0, 1, 2))


@case("R32", seconds=40)
def control():
    check((0, 1))

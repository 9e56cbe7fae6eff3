"""A host that returns with an old log catches up, however many recoveries the session has been through meanwhile.

Each power cut keeps every disk, and is followed by an answered input. The control has ten cuts instead of eighteen.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait


def cut_the_power(cluster, session, client):
    cluster.restart(*cluster.hosts)
    client.must_be_answered(b"hello")
    cluster.wait_until_whole(session)


def one_old_disk(cuts):
    cluster = Cluster(3)
    session, client = cluster.serve("notes", apps.notes())
    cut_the_power(cluster, session, client)
    time.sleep(1)
    cluster.freeze(2)
    shutil.copytree(cluster.data(2), cluster.directory / "backup")
    cluster.thaw(2)
    for _ in range(cuts):
        cut_the_power(cluster, session, client)
    cluster.kill(2)
    cluster.empty(2)
    shutil.copytree(cluster.directory / "backup", cluster.data(2))
    cluster.start(2)
    time.sleep(2)
    is_whole = wait(lambda: len(cluster.with_a_base(session)) == 3, 60, 0.5)
    say(cluster.attempt("session", "show", session, "--handovers", 0).output)
    demand(is_whole, "the host with the old disk never caught up, and the session stayed at two copies for 60 s")


@case("R58", seconds=50)
def an_old_disk():
    one_old_disk(18)


@case("R58", seconds=30)
def control():
    one_old_disk(10)

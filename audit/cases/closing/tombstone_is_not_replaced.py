"""A closed session must not run again.

One host gets a new disk after the close, and has 20 s beside two that have tombstones. Those then get their disks from before the close.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, wait_for


def check(has_a_new_disk):
    cluster = Cluster()
    session, writer = cluster.serve("notes", apps.notes())
    writer.must_be_answered(apps.note("a note"))
    writer.leave()
    for host in (0, 1):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    cluster.operate("session", "close", session)
    wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    cluster.restart(2, emptied=has_a_new_disk)
    time.sleep(20)
    cluster.kill(0, 1)
    cluster.empty(0, 1)
    for host in (0, 1):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(0, 1)
    writer.come_back()
    demand(not writer.answer_to(30, apps.note("another note")), "the closed session runs again")


@case("R55", seconds=35)
def on_a_new_disk():
    check(has_a_new_disk=True)


@case("R55", seconds=35)
def control():
    check(has_a_new_disk=False)

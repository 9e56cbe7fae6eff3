"""An original that was closed and restored is resumed from backups. No restore without a flag may succeed beside it."""

import shutil
import time

from harness import Cluster, apps, case, demand, expected_to_fail, need, say, wait_for
from harness.histories import FIRST, back_up, resume

OTHERS = (3, 4, 5)


@case("O122", seconds=75)
@expected_to_fail("the restore succeeded")
def while_its_hosts_are_silent():
    cluster = Cluster(6, keys="file_pool_mib = 8", start=False)
    first_save, second_save = cluster.directory / "first", cluster.directory / "second"
    session, client = back_up(cluster)
    cluster.start(*OTHERS)
    for host in FIRST:
        cluster.operate("host", "drain", host)
    cluster.operate("session", "close", session, "--save", first_save)
    wait_for(lambda: not cluster.show(session).get("holders"), "its deletion", every=0.5)
    cluster.operate("session", "restore", "copy", "--from", first_save)
    cluster.client("copy").must_be_answered(apps.note("copy"))
    cluster.operate("session", "close", "copy", "--save", second_save)
    wait_for(lambda: not cluster.sessions(), "the copy's deletion", every=0.3)
    time.sleep(2)

    cluster.freeze(*OTHERS)
    cluster.kill(*FIRST)
    for host in FIRST:
        cluster.empty(host)
        shutil.copytree(cluster.directory / f"backup-{host}", cluster.data(host))
    cluster.start(*FIRST)
    client.come_back()
    resume(cluster, session, client)
    cluster.thaw(*OTHERS)
    time.sleep(12)

    cluster.freeze(*FIRST)
    restore = cluster.attempt("session", "restore", "third", "--from", second_save)
    say(restore.text)
    cluster.thaw(*FIRST)
    need(client.is_served(20), "the original stopped")
    demand(restore.status != 0, "the original serves, and the restore succeeded")

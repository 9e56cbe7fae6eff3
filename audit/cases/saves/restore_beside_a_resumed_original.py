"""An original that was closed and restored comes back from backups while its copy's hosts are silent. It must never run."""

import time

from harness import Cluster, apps, case, demand, need, say, wait, wait_for
from harness.histories import FIRST, back_up, put_the_backups_back

OTHERS = (3, 4, 5)


def put_back_while_the_copy_is_frozen(is_copy_closed):
    cluster = Cluster(6, keys="file_pool_mib = 8", start=False)
    session, client = back_up(cluster)
    cluster.start(*OTHERS)
    for host in FIRST:
        cluster.operate("host", "drain", host)
    cluster.operate("session", "close", session, "--save", cluster.directory / "first")
    wait_for(lambda: not cluster.show(session).get("holders"), "its deletion", every=0.5)
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "first")
    visitor = cluster.client("copy")
    visitor.must_be_answered(apps.note("copy"))
    if is_copy_closed:
        cluster.operate("session", "close", "copy", "--save", cluster.directory / "second")
        wait_for(lambda: not cluster.sessions(), "the copy's deletion", every=0.3)
    time.sleep(2)

    cluster.freeze(*OTHERS)
    put_the_backups_back(cluster, running=OTHERS)
    client.come_back()
    wait_for(lambda: cluster.show(session).get("source") is not None, "the recovery", every=0.3)
    resumed = cluster.attempt("session", "resume", session, "--accept-loss", "--copy-will-never-run")
    demand(resumed.status and not client.is_served(3), "the closed original was resumed")
    demand("a close is final" in resumed.text, resumed.text)
    demand(wait(lambda: client.ending, 5), f"its client is not told of the close: {client}")
    return cluster, session, visitor


def save_and_delete(cluster, session):
    cluster.operate("session", "save", session, "--out", cluster.directory / "backups")
    cluster.operate("session", "close", session, "--force")


@case("O122", seconds=60)
def before_its_hosts_have_reached_the_copys():
    cluster, session, _ = put_back_while_the_copy_is_frozen(is_copy_closed=True)
    cluster.freeze(*FIRST)
    cluster.thaw(*OTHERS)
    cluster.operate("session", "restore", "third", "--from", cluster.directory / "second")
    cluster.thaw(*FIRST)
    demand(apps.note_count(cluster.client("third").must_be_answered(b"count")) == 2, "the copy's note is lost")
    demand(not cluster.client(session, 1).is_served(3), "both serve")


@case("O122", seconds=60)
def restored_again_before_then():
    """The backups can be restored as a new session, but only once the copy has stopped."""
    cluster, session, visitor = put_back_while_the_copy_is_frozen(is_copy_closed=False)
    save_and_delete(cluster, session)
    restore = ("session", "restore", "third", "--from", cluster.directory / "backups")
    early = cluster.attempt(*restore)
    say(early.text)
    demand(early.status, "it was restored beside a copy that can run")
    need("h3" in early.text, early.text)
    cluster.thaw(*OTHERS)
    visitor.must_be_served()
    cluster.operate("session", "close", "copy")
    cluster.operate(*restore)
    demand(apps.note_count(cluster.client("third").must_be_answered(b"count")) == 1, "it is not the backups' state")

"""An original that was closed and restored is resumed from backups. No restore without a flag may succeed beside it."""

import shutil
import time

from harness import Cluster, apps, case, demand, expected_to_fail, say, wait, wait_for
from harness.histories import FIRST, back_up, resume

OTHERS = (3, 4, 5)


def resume_while_the_copy_is_frozen(is_copy_closed):
    cluster = Cluster(6, keys="file_pool_mib = 8", start=False)
    first_save, second_save = cluster.directory / "first", cluster.directory / "second"
    session, client = back_up(cluster)
    cluster.start(*OTHERS)
    for host in FIRST:
        cluster.operate("host", "drain", host)
    cluster.operate("session", "close", session, "--save", first_save)
    wait_for(lambda: not cluster.show(session).get("holders"), "its deletion", every=0.5)
    cluster.operate("session", "restore", "copy", "--from", first_save)
    visitor = cluster.client("copy")
    visitor.must_be_answered(apps.note("copy"))
    if is_copy_closed:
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
    return cluster, session, client, visitor


def restore(cluster):
    result = cluster.attempt("session", "restore", "third", "--from", cluster.directory / "second")
    say(result.text)
    return result


def thaw_the_copys_hosts(cluster, session):
    cluster.thaw(*OTHERS)
    wait(lambda: cluster.state(session) == "disputed", 12)


@case("O122", seconds=60)
def while_its_hosts_are_silent():
    cluster, session, client, _ = resume_while_the_copy_is_frozen(is_copy_closed=True)
    thaw_the_copys_hosts(cluster, session)
    cluster.freeze(*FIRST)
    is_restored = restore(cluster).status == 0
    cluster.thaw(*FIRST)
    demand(not (is_restored and client.is_served(20)), "the original serves, and the restore succeeded")
    demand(not is_restored or cluster.state(session) == "disputed", "the restore succeeded, and the original has not given way")


@case("O122", seconds=50)
def beside_a_copy_that_runs():
    cluster, session, client, visitor = resume_while_the_copy_is_frozen(is_copy_closed=False)
    client.must_be_answered(apps.note("after the loss"))
    notes = apps.note_count(client.must_be_answered(b"count"))
    thaw_the_copys_hosts(cluster, session)
    visitor.must_be_served()
    demand(not client.is_served(3), "both serve")
    say(client, cluster.attempt("session", "show", session).text)
    demand(cluster.attempt("session", "resume", session, "--accept-loss").status != 0, "it was resumed beside its copy")
    cluster.operate("session", "close", "copy", "--save", cluster.directory / "second")
    resume(cluster, session, client)
    demand(apps.note_count(client.must_be_answered(b"count")) == notes, "it has lost notes by stopping")
    demand(restore(cluster).status != 0, "the original serves, and the restore succeeded")


@case("O122", seconds=40)
@expected_to_fail("the restore succeeded")
def before_its_hosts_have_reached_the_copys():
    cluster, *_ = resume_while_the_copy_is_frozen(is_copy_closed=True)
    # What they have sent waits in the others' sockets, but they never hear an answer.
    cluster.freeze(*FIRST)
    cluster.thaw(*OTHERS)
    demand(restore(cluster).status != 0, "the original has not stopped, and the restore succeeded")


@case("O122", seconds=55)
@expected_to_fail("both serve")
def restored_again_before_then():
    """The new session has no waiver, so it never asks, and it has the same epoch as the copy."""
    cluster, session, _, visitor = resume_while_the_copy_is_frozen(is_copy_closed=False)
    cluster.operate("session", "close", session, "--save", cluster.directory / "second")
    is_restored = restore(cluster).status == 0
    cluster.thaw(*OTHERS)
    time.sleep(12)
    demand(not (is_restored and cluster.client("third").is_served(20) and visitor.is_served(20)), "both serve")

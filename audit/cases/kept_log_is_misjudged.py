"""When a disk reads again, the log that was set aside and the present one must each keep what only it has."""

import json
import shutil

from harness import Cluster, apps, case, demand, disks, machine, need, wait, wait_for
from read_error_passes import (
    NOTE, cut_power_after_a_note, demand_the_note, end_the_refusal, refuse_the_note, resume_if_held_for_new_disks,
)


def begin_new_segments(cluster, writer):
    """The writer's app keeps the earlier ones in use, so a host can start without the newest."""
    writer.must_be_answered(*[bytes(60000)] * 100)
    cluster.restart(*cluster.hosts)
    is_long = lambda host: disks.segments(cluster, host)[-1].stat().st_size > 1 << 20
    writer.must_be_answered(b"hello")
    wait_for(lambda: writer.must_be_answered(b"hello") and all(map(is_long, cluster.hosts)), "long segments")


def start_with_notes():
    cluster = Cluster(start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("refused_blocks")
    cluster.start(*cluster.hosts, "t0")
    return cluster, *cluster.serve("notes", apps.notes())


@case("R69", seconds=30)
def a_recovery_went_on_without_it():
    """The note is on two disks. One is put back to before it, and the other refuses it for a while."""
    cluster, session, writer = start_with_notes()
    begin_new_segments(cluster, writer)
    cluster.wait_until_whole(session)
    lagging, old, refusing = sorted(cluster.hosts, key=lambda host: host == writer.source)
    backup, saved = cluster.directory / "backup", cluster.directory / "saved"
    cluster.kill(lagging)
    cluster.freeze(old)
    shutil.copytree(cluster.data(old), backup)
    cluster.thaw(old)
    writer.must_be_answered(apps.note(NOTE))
    cluster.kill(old, refusing)
    cluster.empty(old)
    backup.rename(cluster.data(old))

    twins = refuse_the_note(cluster, [refusing])
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "disputed" and refusing in cluster.members(session), "the dispute")
    end_the_refusal(cluster, twins)
    wait_for(lambda: cluster.state(session) not in (None, "recovering"), "the recovery")
    said = cluster.attempt("session", "save", session, "--out", saved).text
    demand(disks.holds(saved, NOTE.encode()), f"the save lacks the acknowledged note: {said}")
    cluster.operate("session", "close", session, "--force")
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", saved, "--json"))["id"]
    demand_the_note(cluster.client(restored, 1))


@case("R70", seconds=40)
def the_close_was_refused():
    cluster, session, client = start_with_notes()
    _, writer = cluster.serve("other", apps.notes())
    begin_new_segments(cluster, writer)
    client.must_be_answered(b"hello")
    client.leave()
    writer.must_be_answered(apps.note(NOTE))
    cluster.operate("session", "close", session, "--force")
    wait_for(lambda: len(cluster.sessions()) == 1, "its deletion", every=0.3)
    writer.must_be_answered(apps.note("the tombstones come before this"))
    wait_for(lambda: all(disks.holds(cluster.data(it), b"come before this") for it in cluster.hosts), "three copies")
    cluster.kill(*cluster.hosts)

    twins = [disks.segments(cluster, host)[-1].with_suffix(".log.refused") for host in cluster.hosts]
    for twin in twins:
        twin.write_bytes(bytes(1 << 20))
    cluster.start(*cluster.hosts)
    need(cluster.state(session), "the close was read")
    end_the_refusal(cluster, twins)
    client.come_back()
    wait(lambda: client.ending, 30)
    demand(client.ending == "closed" and not cluster.state(session), f"it is {cluster.state(session)}: {client}")


@case("R71", seconds=20)
def a_save_was_made_meanwhile():
    """The close comes from a machine that has no record of the save."""
    cluster, writer = cut_power_after_a_note()
    twins = refuse_the_note(cluster, cluster.hosts, only_the_header=True)
    cluster.start(*cluster.hosts)
    cluster.attempt("session", "save", "notes", "--out", cluster.directory / "saved")
    next(cluster.directory.glob("*.saved")).unlink()
    end_the_refusal(cluster, twins)
    resume_if_held_for_new_disks(cluster, writer)
    writer.must_be_answered(apps.note("a note after the save"))
    done = cluster.attempt("session", "close", "notes")
    demand(cluster.state("notes") == "unsaved", f"the close deleted a note that the save lacks: {done.text}")

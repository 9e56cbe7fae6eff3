"""When a disk reads again, the log that was set aside and the present one must each keep what only it has."""

import json
import shutil

from base_directory_vanishes import write_until_bases_are_needed
from forwarder import FIRST_HOST
from harness import Cluster, apps, case, demand, disks, machine, need, wait, wait_for
from read_error_passes import (
    NOTE, cut_power_after_a_note, demand_the_note, end_the_refusal, refuse_the_note, wait_for_the_recovery,
)


def begin_new_segments(cluster, writer):
    """The writer's app keeps the earlier ones in use, so a host can start without the newest."""
    writer.must_be_answered(*[bytes(60000)] * 100)
    cluster.restart(*cluster.hosts)
    is_long = lambda host: disks.segments(cluster, host)[-1].stat().st_size > 1 << 20
    writer.must_be_answered(b"hello")
    wait_for(lambda: writer.must_be_answered(b"hello") and all(map(is_long, cluster.hosts)), "long segments")


def start_with_notes(**settings):
    cluster = Cluster(start=False, **settings)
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
    wait_for_the_recovery(writer)
    writer.must_be_answered(apps.note("a note after the save"))
    done = cluster.attempt("session", "close", "notes")
    demand(cluster.state("notes") == "unsaved", f"the close deleted a note that the save lacks: {done.text}")


def follow_into_the_kept_log(twin):
    """The bad blocks are those of the kept file, and not of its copy."""
    return twin.rename(twin.parent / "refused-0" / twin.name)


def start_again_during_the_refusal(dies_while_copying):
    cluster, writer = cut_power_after_a_note()
    cluster.start(*cluster.hosts)
    has_a_later_segment = lambda host: len(disks.segments(cluster, host)) > 2
    wait_for(lambda: writer.must_be_answered(bytes(60000)) and all(map(has_a_later_segment, cluster.hosts)), "later segments")
    cluster.kill(*cluster.hosts)
    twins = refuse_the_note(cluster, cluster.hosts)
    if dies_while_copying:
        cluster.environment["DIE_AFTER_REPLACING"] = "1"
        for host in cluster.hosts:
            cluster.launch(host)
            cluster.processes.pop(host).wait(30)
        del cluster.environment["DIE_AFTER_REPLACING"]
    else:
        cluster.start(*cluster.hosts)
        cluster.kill(*cluster.hosts)
    twins = [follow_into_the_kept_log(twin) for twin in twins]
    cluster.start(*cluster.hosts)
    end_the_refusal(cluster, twins)
    demand_the_note(writer)


@case("R78", seconds=20)
def the_power_fails_while_it_is_set_aside():
    start_again_during_the_refusal(dies_while_copying=True)


@case("R78", seconds=20)
def control():
    start_again_during_the_refusal(dies_while_copying=False)


@case("R79", seconds=20)
def a_block_of_another_session_stays_bad():
    """One disk is lost. Another refuses the note for a while, and the start of an earlier segment for good."""
    cluster, writer = cut_power_after_a_note(begins_with_another_session=True)
    cluster.empty(1)
    lasting = disks.segments(cluster, 0)[0].with_suffix(".log.refused")
    lasting.write_bytes(bytes(8192))
    twins = refuse_the_note(cluster, [0])
    cluster.start(*cluster.hosts)
    follow_into_the_kept_log(lasting)
    end_the_refusal(cluster, twins)
    demand_the_note(writer)


@case("R80", seconds=25)
def its_host_has_joined_again_and_has_no_base_yet():
    """The other two disks are lost before the base has come. An operator puts the kept log in the present one's place."""
    cluster, session, writer = start_with_notes(tables="[protocol]\nleast_log_mib = 5\nlog_budget_mib = 8", has_network=True)
    write_until_bases_are_needed(cluster, session, writer)
    refusing, *others = sorted(cluster.hosts, key=lambda host: host == writer.source)
    log, saved = cluster.data(refusing) / "log", cluster.directory / "saved"
    newest = disks.segments(cluster, refusing)[-1]
    wait_for(lambda: writer.must_be_answered(bytes(60000)) and disks.segments(cluster, refusing)[-1] != newest, "a new segment")
    writer.must_be_answered(apps.note(NOTE))
    end = cluster.members(session)[writer.source]["log_end"]["index"]
    wait_for(lambda: writer.must_be_answered(b"hello") and cluster.members(session)[refusing]["committed"] > end, "its copy")
    cluster.kill(refusing)
    is_trimmed = lambda: all(member["log_start"] >= end for member in cluster.members(session).values())
    wait_for(lambda: writer.must_be_answered(*[bytes(60000)] * 10) and is_trimmed(), "the others to drop the note's entry")

    cluster.network.impose([(FIRST_HOST + host, FIRST_HOST + refusing) for host in others], loss=1, only_bulk=True)
    twins = [disks.segments(cluster, refusing)[-1].with_suffix(".log.refused")]
    twins[0].write_bytes(bytes(1 << 20))
    cluster.start(refusing)
    wait_for(lambda: cluster.members(session).get(refusing, {}).get("log_start", 0) > end, "its new log", every=0.2)
    cluster.kill(*others)
    cluster.empty(*others)
    cluster.start(*others)
    end_the_refusal(cluster, twins)
    demand(disks.holds(log, NOTE.encode()), "no file has the acknowledged note")

    cluster.kill(refusing)
    for path in log.glob("*.log"):
        path.unlink()
    for path in (log / "refused-0").iterdir():
        path.rename(log / path.name)
    cluster.start(refusing)
    said = cluster.attempt("session", "save", session, "--out", saved).text
    demand(disks.holds(saved, NOTE.encode()), f"the save lacks the acknowledged note: {said}")

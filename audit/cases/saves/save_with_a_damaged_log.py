"""What is left of a `lost` session can be saved, even if its longest log is damaged.

While one host is down with a whole disk, the other two acknowledge more notes. One of those then loses its disk, and on the
other a sector in the middle of the log is overwritten. In one case that disk is the only one left. In another the third host
has that entry too, and a later one of its own is overwritten, so that only both logs together have everything.
"""

import random
import signal
import time

from harness import Cluster, apps, case, demand, disks, machine, need, wait, wait_for

NOTE = "the note that is overwritten"
BEFORE, LATER, LAST = "a note before the damage", "a note after the damage", "the last note"
SHARED = "the last note that the third host has"
FILLERS = [f"note {number}" for number in range(20)]


def overwrite(cluster, host, text):
    found = [(path, disks.locate(path, text.encode())) for path in disks.segments(cluster, host)]
    path, at = need([each for each in found if each[1] >= 0], "the note is not in the log")[0]
    with open(path, "r+b") as file:
        file.seek(at - at % 512)
        file.write(random.Random(1).randbytes(512))


def save_after_damage(is_on_both=False, is_alone=False):
    """The command's text, and the saved log."""
    cluster = Cluster()
    session, writer = cluster.serve("notes", apps.notes())
    writer.must_be_answered(apps.note("a note that all three have"))
    cluster.wait_until_whole(session)
    source = writer.source
    holder, absent = [host for host in cluster.hosts if host != source]
    if not is_on_both:
        cluster.kill(absent)
    for text in (BEFORE, *FILLERS, NOTE, *FILLERS):
        writer.must_be_answered(apps.note(text))
    if is_on_both:
        for text in (LATER, *FILLERS, SHARED):
            writer.must_be_answered(apps.note(text))
        wait_for(lambda: disks.holds(cluster.data(absent) / "log", SHARED.encode()), "the third host to have the notes")
        cluster.kill(absent)
    for text in (*FILLERS, LAST):
        writer.must_be_answered(apps.note(text))
    time.sleep(1)
    cluster.kill(source, holder)
    cluster.empty(source)
    if is_alone:
        cluster.empty(absent)
    overwrite(cluster, holder, NOTE)
    if is_on_both:
        overwrite(cluster, absent, LATER)
    return restart_and_save(cluster, session)


def restart_and_save(cluster, session, state="lost", cut_off=()):
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == state, f"the session to be {state}")
    # A host that reaches no other takes no operator's call until it is told to.
    cluster.signal(signal.SIGHUP, *cut_off)
    wait_for(lambda: set(cut_off) <= {it["host"] for it in cluster.show(session)["holders"]}, "those hosts to answer")
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(saved.text.startswith("Saved"), f"entries can be read, but the session cannot be saved: {saved.text}")
    is_short = "left out" in saved.text
    demand(saved.status == is_short, f"the save exits with {saved.status}: {saved.text}")
    replayed = machine.attempt("replay", cluster.directory / "saved")
    demand(replayed.status == 0, f"the save cannot be replayed: {replayed.text}")
    demand("No source confirmed" in saved.text, f"the save does not say that it is unconfirmed: {saved.text}")
    if is_short:
        cluster.operate("session", "close", session, "--force")
        restored = cluster.attempt("session", "restore", "copy", "--from", cluster.directory / "saved")
        demand(restored.status == 0, f"the short save cannot be restored: {restored.text}")
        demand("left out" in restored.text, f"the restore does not say that the save is short: {restored.text}")
    return saved.text, (cluster.directory / "saved" / "turns.log").read_bytes()


@case("O22", seconds=20)
def one_sector():
    return check_short(*save_after_damage())


@case("O22", seconds=20)
def the_only_disk():
    return check_short(*save_after_damage(is_alone=True))


def check_short(text, log):
    demand(BEFORE.encode() in log, "the save lacks a note that can be read")
    demand("left out" in text and LAST.encode() not in log, f"the save does not say what it leaves out: {text}")
    return text


@case("O22", seconds=20)
def another_host_has_the_entry():
    text, log = save_after_damage(is_on_both=True)
    demand(NOTE.encode() in log and LAST.encode() in log, f"the save lacks a note that can be read: {text}")
    demand("left out" not in text, f"the save has everything, but says otherwise: {text}")
    return text


@case("O22", seconds=20)
def the_other_log_was_deposed():
    """The only whole copy of the entry is on a former source, whose log ends in entries that were replaced.

    It stays cut off from the other hosts, or a recovery would use its copy.
    """
    cluster = Cluster(has_network=True)
    session, writer = cluster.serve("notes", apps.notes())
    for text in (BEFORE, *FILLERS, NOTE, *FILLERS):
        writer.must_be_answered(apps.note(text))
    deposed = writer.source
    holder, emptied = [host for host in cluster.hosts if host != deposed]
    wait_for(lambda: disks.holds(cluster.data(deposed) / "log", NOTE.encode()), "the source to have the note")
    cluster.part(deposed)
    writer.send(apps.note(LATER))
    # On a busy machine its lease may end first. The save must have everything then too.
    wait(lambda: disks.holds(cluster.data(deposed) / "log", LATER.encode()), 5)
    cluster.kill(deposed)
    for text in (*FILLERS, LAST):
        writer.must_be_answered(apps.note(text))
    cluster.kill(holder, emptied)
    cluster.empty(emptied)
    overwrite(cluster, holder, NOTE)
    text, log = restart_and_save(cluster, session, "recovering", cut_off=[deposed])
    demand(NOTE.encode() in log and LAST.encode() in log, f"the save lacks a note that can be read: {text}")
    return text


@case("O22", seconds=40)
def the_longest_log_has_no_base():
    """That log has been cut at a base which is now gone. The other is whole, but ends before it starts."""
    cluster = Cluster(tables="[protocol]\nleast_log_mib = 1")
    session, writer = cluster.serve("notes", apps.notes())
    writer.must_be_answered(apps.note(BEFORE))
    source = writer.source
    holder, absent = [host for host in cluster.hosts if host != source]
    wait_for(lambda: disks.holds(cluster.data(absent) / "log", BEFORE.encode()), "the third host to have the note")
    writer.must_be_answered(*map(apps.note, FILLERS))
    cluster.kill(absent)
    writer.must_be_answered(*map(apps.note, FILLERS * 10))

    def is_cut():
        writer.must_be_answered(*[bytes(60000)] * 20)
        return cluster.members(session).get(holder, {}).get("log_start", 0) > 200

    wait_for(is_cut, "the log to be cut")
    writer.must_be_answered(apps.note(LAST))
    cluster.kill(source, holder)
    cluster.empty(source)
    for base in (cluster.data(holder) / "bases").glob("*.base"):
        base.unlink()
    return check_short(*restart_and_save(cluster, session))

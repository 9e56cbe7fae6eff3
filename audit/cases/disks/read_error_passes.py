"""Frames that a disk refuses to read at one start must not be deleted, since the refusal may pass.

After a power cut, some disks refuse the first blocks of the segment with an acknowledged note. They then read again, and
the hosts are restarted.
"""

import time

from harness import Cluster, apps, case, demand, disks, machine, wait, wait_for

NOTE, LATER = "a note that is acknowledged", "a later one"
REFUSED_FOR_S = 8


def cut_power_after_a_note(begins_with_another_session=False):
    cluster = Cluster(start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("refused_blocks")
    cluster.start(*cluster.hosts, "t0")
    if begins_with_another_session:
        cluster.serve("other", apps.notes())[1].must_be_answered(*[bytes(60000)] * 100)
    _, writer = cluster.serve("notes", apps.notes())
    # A segment that is refused altogether stops the start, and the first one is short.
    has_a_long_segment = lambda host: disks.segments(cluster, host)[-1].stat().st_size > 1 << 20
    wait_for(lambda: writer.must_be_answered(b"hello") and all(map(has_a_long_segment, cluster.hosts)), "long segments")
    writer.must_be_answered(apps.note(NOTE))
    # So does a log in which no segment can be told by its header, or by a backup of that and a frame.
    writer.must_be_answered(bytes(10000))
    writer.must_be_answered(apps.note(LATER))
    wait_for(lambda: all(disks.holds(cluster.data(it), LATER.encode()) for it in cluster.hosts), "three copies")
    header = lambda host: disks.segments(cluster, host)[-1].read_bytes()[:64]
    is_backed_up = lambda host: header(host) in (cluster.data(host) / "log/statite.bounds").read_bytes()
    wait_for(lambda: all(map(is_backed_up, cluster.hosts)), "the headers' backups")
    cluster.kill(*cluster.hosts)
    return cluster, writer


def refuse_the_note(cluster, hosts, only_the_header=False):
    """Returns the files whose deletion ends the refusal."""
    twins = []
    for path in [path for host in hosts for path in disks.segments(cluster, host)]:
        if (at := disks.locate(path, NOTE.encode())) >= 0:
            twins.append(path.with_suffix(".log.refused"))
            twins[-1].write_bytes(bytes(1 if only_the_header else at + 1))
    return twins


def end_the_refusal(cluster, twins):
    time.sleep(REFUSED_FOR_S)
    for twin in twins:
        twin.unlink()
    cluster.restart(*cluster.hosts)


def wait_for_the_recovery(writer):
    writer.send(b"hello")
    wait(lambda: writer.acknowledged == writer.offered or writer.ending, 30, every=0.3)


def demand_the_note(writer):
    answer = writer.answer_to(30, apps.read_note(1))
    demand(answer and apps.note_text(answer) == NOTE, f"the acknowledged note is gone: {writer}")


def check(refusing, emptied=(), passes=True):
    cluster, writer = cut_power_after_a_note()
    cluster.empty(*emptied)
    twins = refuse_the_note(cluster, refusing)
    cluster.start(*cluster.hosts)
    if passes:
        end_the_refusal(cluster, twins)
        wait_for_the_recovery(writer)
    demand_the_note(writer)


@case("R54", seconds=20)
def on_every_disk():
    check(refusing=[0, 1, 2])


@case("R54", seconds=20)
def on_one_disk_beside_a_lost_one():
    check(refusing=[0], emptied=[1])


@case("R54")
def control():
    """One disk that goes on refusing needs neither an operator nor a restart."""
    check(refusing=[0], passes=False)


@case("R54", seconds=45)
def while_a_recovery_waits():
    """The hosts have read their logs, and meet the refusal when they check them. The third then returns without its disk."""
    cluster, writer = cut_power_after_a_note()
    cluster.empty(2)
    cluster.start(0, 1)
    twins = refuse_the_note(cluster, [0, 1])
    wait_for(lambda: all("entries of the log cannot be read" in cluster.log(it) for it in (0, 1)), "the refusal")
    cluster.start(2)
    end_the_refusal(cluster, twins)
    demand_the_note(writer)


@case("R54", seconds=20)
def after_a_save():
    """Each host notes the save in its metadata, and so its log no longer calls itself incomplete."""
    cluster, writer = cut_power_after_a_note()
    twins = refuse_the_note(cluster, cluster.hosts, only_the_header=True)
    cluster.start(*cluster.hosts)
    cluster.attempt("session", "save", "notes", "--out", cluster.directory / "saved")
    end_the_refusal(cluster, twins)
    wait_for_the_recovery(writer)
    demand_the_note(writer)


@case("R62", seconds=40)
def without_an_operator():
    cluster, writer = cut_power_after_a_note()
    twins = refuse_the_note(cluster, [0, 1])
    cluster.start(*cluster.hosts)
    end_the_refusal(cluster, twins)
    demand(writer.is_served(30), f"every log is whole again, and the session waits for an operator: {cluster.state('notes')}")

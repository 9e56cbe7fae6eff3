"""Damage to the last frame of a log must not silently drop an input that was acknowledged.

While one host is down, the other two acknowledge a note, and at once lose power. The source's disk is gone, and on the
other the sector with the note has been overwritten. Its writer has left, and a colleague is connected.
"""

import random
import time

from harness import Cluster, apps, case, demand, disks, need

NOTE = "the last note, which is acknowledged"
# If the holder lives for some hundreds of milliseconds more, as it may on a busy machine, its bounds show the damage too.
ATTEMPTS = 5


def overwrite_the_note(cluster, host):
    found = [(path, path.read_bytes().find(NOTE.encode())) for path in disks.segments(cluster, host)]
    path, at = need([each for each in found if each[1] >= 0], "the note is not in the log")[0]
    with open(path, "r+b") as file:
        file.seek(at - at % 512)
        file.write(random.Random(1).randbytes(512))


def check(is_damaged):
    cluster = Cluster()
    session, writer = cluster.serve("notes", apps.notes())
    colleague = cluster.client(session, 1)
    for client in (writer, colleague):
        client.must_be_answered(b"hello")
    source = writer.source
    holder, absent = [host for host in cluster.hosts if host != source]
    cluster.kill(absent)
    time.sleep(2)
    writer.must_be_answered(apps.note(NOTE))
    cluster.kill(source, holder, "t0")
    writer.leave()
    cluster.empty(source)
    if is_damaged:
        overwrite_the_note(cluster, holder)
    cluster.start(*cluster.hosts, "t0")
    answer = colleague.answer_to(8, apps.note("a new note"))
    demand(not answer or apps.note_count(answer) == 2, "the session carried on without an acknowledged note")
    colleague.leave()
    cluster.kill(*cluster.hosts, "t0")


@case("R22", seconds=60)
def one_sector():
    for _ in range(ATTEMPTS):
        check(is_damaged=True)


@case("R22")
def control():
    check(is_damaged=False)

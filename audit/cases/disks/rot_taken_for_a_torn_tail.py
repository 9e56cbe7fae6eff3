"""One flipped bit in the middle of a log must not silently drop all that follows it.

While one host is down, the other two acknowledge 200 notes. The source then vanishes with its disk, and the other
holder restarts with a bit flipped in an earlier input of another session. All 200 notes are intact on its disk. Their
writer has left, and a colleague is connected.
"""

import time

from harness import Cluster, apps, case, demand, disks


def check(flips_a_bit):
    cluster, app = Cluster(), apps.notes()
    session, writer = cluster.serve("notes", app)
    colleague, (_, other) = cluster.client(session, 1), cluster.serve("other", app)
    for client in (writer, colleague, other):
        client.must_be_answered(b"hello")
    time.sleep(1)
    source = writer.source
    holder, absent = [host for host in cluster.hosts if host != source]
    cluster.kill(absent)
    time.sleep(2)
    other.must_be_answered(b"ANOTHER-SESSION")
    time.sleep(0.2)
    for number in range(1, 201):
        writer.must_be_answered(apps.note(f"note {number}"))

    cluster.kill(source, holder, "t0")
    cluster.empty(source)
    writer.leave()
    other.leave()
    if flips_a_bit:
        disks.flip_a_bit(disks.segments(cluster, holder), b"ANOTHER-")
    cluster.start(*cluster.hosts, "t0")
    answer = colleague.answer_to(15, apps.note("a new note"))
    if not answer:
        return f"the session was refused as {colleague.refusal}, and did not carry on from older state"
    kept = apps.note_count(answer) - 1
    demand(kept == 200, f"the session carried on with {kept} of 200 acknowledged notes")


@case("R2")
def one_bit():
    check(flips_a_bit=True)


@case("R2")
def control():
    return check(flips_a_bit=False)

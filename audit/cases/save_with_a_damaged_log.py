"""What is left of a `lost` session can be saved, even if its longest log is damaged.

While one host is down with a whole disk, the other two acknowledge more notes. One of those then loses its disk, and on the
other a sector in the middle of the log is overwritten.
"""

import random
import time

from harness import Cluster, apps, case, demand, disks, expected_to_fail, need, wait_for

NOTE = "the note that is overwritten"


@case("O22", seconds=20)
@expected_to_fail("cannot be saved")
def one_sector():
    cluster = Cluster()
    session, writer = cluster.serve("notes", apps.notes())
    writer.must_be_answered(apps.note("a note that all three have"))
    cluster.wait_until_whole(session)
    source = writer.source
    holder, absent = [host for host in cluster.hosts if host != source]
    cluster.kill(absent)
    for text in (NOTE, *map(str, range(20))):
        writer.must_be_answered(apps.note(text))
    time.sleep(1)
    cluster.kill(source, holder)
    cluster.empty(source)
    found = [(path, path.read_bytes().find(NOTE.encode())) for path in disks.segments(cluster, holder)]
    path, at = need([each for each in found if each[1] >= 0], "the note is not in the log")[0]
    with open(path, "r+b") as file:
        file.seek(at - at % 512)
        file.write(random.Random(1).randbytes(512))
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "lost", "the session to be lost")
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(saved.status == 0, f"host {absent} has a whole disk, but the session cannot be saved: {saved.text}")

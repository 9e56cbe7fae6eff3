"""A host that has lost the end of its log must not speak for a session by a tombstone from an earlier stay.

The session moves from hosts 0 to 2 to hosts 3 to 5, back, and there again. Their logs are then cut short, to before its second
stay, and they report that. Old disks bring the former crew back, and a client that was away returns.
"""

import os
import shutil
import time

from harness import Cluster, apps, case, demand, disks, need, wait_for

FIRST, SECOND = [0, 1, 2], [3, 4, 5]


def move(cluster, session, old, new):
    for host in new:
        cluster.operate("host", "drain", host, "--undo")
    for host in old:
        cluster.operate("host", "drain", host)
    wait_for(lambda: sorted(cluster.members(session)) == cluster.with_a_base(session) == new, "the move", every=0.3)


def check(has_stayed_before):
    cluster = Cluster(6)
    for host in SECOND:
        cluster.operate("host", "drain", host)
    session, returned = cluster.serve("notes", apps.notes())
    returned.must_be_answered(b"hello")
    if has_stayed_before:
        move(cluster, session, FIRST, SECOND)
        move(cluster, session, SECOND, FIRST)
    returned.leave()
    # A source logs a client as away after 2 s of silence.
    time.sleep(4)
    cluster.freeze(*cluster.hosts)
    for host in FIRST:
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
    ends = {path: disks.end_of_frames(path) for host in SECOND for path in disks.segments(cluster, host)}
    cluster.thaw(*cluster.hosts)

    move(cluster, session, FIRST, SECOND)
    writer = cluster.client(session, 1)
    writer.must_be_answered(apps.note("a note"))
    writer.leave()
    cluster.kill(*cluster.hosts)
    for host in FIRST:
        cluster.empty(host)
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    for path in (path for host in SECOND for path in disks.segments(cluster, host)):
        os.truncate(path, ends.get(path, disks.SECTOR))
    cluster.start(*cluster.hosts)
    need(all("its end is missing" in cluster.log(host) for host in SECOND), "the loss was not noticed")
    returned.come_back()
    demand(not returned.answer_to(20, apps.read_note(1)), "the former crew serves")


@case("R68", seconds=45)
def from_an_earlier_stay():
    check(has_stayed_before=True)


@case("R68", seconds=45)
def control():
    check(has_stayed_before=False)

"""Rot in the bytes of a deleted session must not cost a live one.

One bit flips in the logs of two hosts, or of all three, in an input of a session that has been closed and deleted. The
crew then restarts. Every entry and base of the live session is still intact on all three disks.
"""

import time

from harness import Cluster, apps, case, demand, disks, wait_for


def check(rotten_hosts):
    cluster, app = Cluster(tables="[protocol]\nleast_log_mib = 1"), apps.notes()
    _, old = cluster.serve("old", app)
    old.must_be_answered(b"GARBAGE-GARBAGE")
    wait_for(lambda: all(disks.holds(cluster.data(host), b"GARBAGE-") for host in cluster.hosts), "every log to have it")
    cluster.operate("session", "close", "old", "--force")
    _, client = cluster.serve("live", app)
    client.must_be_answered(*(apps.note(f"note {number}") for number in range(1, 101)))
    for _ in range(45):
        client.must_be_answered(bytes(60000))
    wait_for(lambda: all(disks.bases(cluster)), "every host to save a base")
    wait_for(lambda: all("Retired" in cluster.log(host) for host in cluster.hosts), "the old session to be deleted")
    time.sleep(1)
    cluster.kill(*cluster.hosts)

    for host in rotten_hosts:
        disks.flip_a_bit(disks.segments(cluster, host), b"GARBAGE-")
    before = disks.bases(cluster)
    cluster.start(*cluster.hosts)
    answer = client.answer_to(15, apps.read_note(7))
    demand(
        answer,
        f"the live session did not come back: its client is told {client.refusal}, and the hosts' bases went from "
        f"{before} to {disks.bases(cluster)}",
    )
    demand(apps.note_text(answer) == "note 7", f"note 7 is `{apps.note_text(answer)}`")


@case("R2", seconds=20)
def on_two_hosts():
    check([0, 1])


@case("R2", seconds=20)
def on_three_hosts():
    check([0, 1, 2])

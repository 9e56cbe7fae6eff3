"""Hosts and stations go back to backups, and the session carries on. A host that has the later inputs returns, and stops it.

That host's disk is then lost before the crew has been recovered. The crew has seen the proof, so it must wait for an operator.
"""

from harness import Cluster, apps, case, demand, disks, histories, say, wait_for

FIRST, LATER, WITNESS = histories.FIRST, (3, 4, 5), 3


def stop_and_recover(loses_the_disk):
    cluster = Cluster(6)
    histories.drain(cluster, LATER)
    session, early = cluster.serve("notes", apps.notes())
    early.must_be_answered(apps.note("before the backup"))
    histories.send_away(early)
    cluster.stations.back_up()
    histories.back_up_and_move(cluster, session, LATER)
    late = cluster.client(session, 1)
    late.must_be_answered(*[apps.note("after the backup")] * 30)
    histories.send_away(late)
    cluster.kill(*cluster.hosts)
    disks.put_back(cluster, *FIRST)
    cluster.stations.forget()
    cluster.start(*FIRST)
    early.come_back()
    early.must_be_answered(b"count")
    cluster.wait_until_whole(session)

    # A recovery waits for every voter's host, so this one holds it up.
    absent = max(host for host in FIRST if host != early.source)
    others = [host for host in FIRST if host != absent]
    cluster.kill(absent)
    cluster.start(WITNESS)
    wait_for(lambda: all("Sealed" in cluster.log(host) for host in others), "the returning host to stop the crew")
    cluster.restart(WITNESS, emptied=loses_the_disk)
    cluster.start(absent)
    answer = early.answer_to(12, b"count")
    say(cluster.state(session), early)
    demand(answer is None, f"the session serves again, with {apps.note_count(answer or b'')} of 31 notes")


@case("R2902", seconds=45)
def when_its_disk_is_lost():
    stop_and_recover(loses_the_disk=True)


@case("R2902", seconds=50)
def control():
    stop_and_recover(loses_the_disk=False)

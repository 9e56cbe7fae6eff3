"""Once an operator has given a history up, its close must neither delete the crew that carried on nor end that crew's clients.

Hosts 0 to 2 are backed up. The session moves to hosts 1, 3 and 4, where it is closed and deleted. Hosts 0 to 2 come back from
their backups, an operator resumes with `--accept-loss`, and 30 notes are acknowledged. Hosts 3 and 4 return in a power cut.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, expected_to_fail, wait, wait_for
from harness.histories import FIRST, back_up, carry_on_from_the_backups

OTHERS = (1, 3, 4)


def in_a_power_cut(is_closed=True):
    cluster = Cluster(5, start=False)
    session, client = back_up(cluster)
    cluster.start(3, 4)
    for host in (0, 2):
        cluster.operate("host", "drain", host)
    if is_closed:
        cluster.operate("session", "close", session)
        wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    # Long enough for every member to sync.
    time.sleep(2)
    cluster.kill(1)
    shutil.copytree(cluster.data(1), cluster.directory / "own")
    carry_on_from_the_backups(cluster, session, client)
    cluster.wait_until_whole(session)
    cluster.kill(*FIRST)
    return cluster, session, client


def must_have_the_notes(cluster, session, client):
    answer = client.answer_to(40, apps.read_note(31))
    is_deleted = lambda: not cluster.show(session).get("holders")
    demand(answer or not wait(is_deleted, 10, 0.5), "30 acknowledged notes were deleted")
    demand(client.ending is None, f"its client is ended as {client.ending}, and it is {cluster.state(session)}")
    demand(answer and apps.note_text(answer) == "after the loss", f"the crew that carried on does not serve: {client}")


def with_a_voters_own_disk(is_closed):
    cluster, session, client = in_a_power_cut(is_closed)
    cluster.empty(1)
    shutil.copytree(cluster.directory / "own", cluster.data(1))
    cluster.start(*cluster.hosts)
    must_have_the_notes(cluster, session, client)


@case("R82", seconds=45)
@expected_to_fail("notes were deleted")
def on_a_voters_own_disk():
    with_a_voters_own_disk(is_closed=True)


@case("R82", seconds=45)
@expected_to_fail("notes were deleted")
def sent_to_an_emptied_voter():
    cluster, session, client = in_a_power_cut()
    cluster.empty(1)
    cluster.start(*OTHERS)
    # Long enough for three sweeps of tombstones.
    time.sleep(8)
    cluster.start(0, 2)
    must_have_the_notes(cluster, session, client)


@case("R83", seconds=50)
@expected_to_fail("its client is ended as closed")
def outside_the_crew():
    cluster, session, client = in_a_power_cut()
    cluster.start(3, 4)
    wait(lambda: client.ending, 10)
    cluster.start(*FIRST)
    must_have_the_notes(cluster, session, client)


@case("R82", seconds=35)
def control():
    with_a_voters_own_disk(is_closed=False)

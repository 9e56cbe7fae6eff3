"""Once an operator has given a history up, its close must neither delete the crew that carried on nor end that crew's clients.

Hosts 0 to 2 are backed up. The session moves to hosts 1, 3 and 4, where it is closed and deleted. Hosts 0 to 2 come back from
their backups, an operator resumes with `--accept-loss`, and 30 notes are acknowledged. A tombstone returns in a power cut.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.histories import FIRST, back_up, carry_on_from_the_backups

OTHERS = (1, 3, 4)


def in_a_power_cut(is_closed=True, is_confirmed=True):
    cluster = Cluster(5, start=False)
    session, client = back_up(cluster)
    cluster.start(3, 4)
    for host in (0, 2):
        cluster.operate("host", "drain", host)
    if not is_confirmed:
        cluster.restart(*OTHERS)
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the recovery", 0.3)
    if is_closed:
        cluster.operate("session", "close", session, *["--force"] * (not is_confirmed))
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
    demand(client.ending is None, f"its client is ended as {client.ending}, and it is {cluster.state(session)}")
    demand(answer and apps.note_text(answer) == "after the loss", f"the crew that carried on does not serve: {client}")


def must_be_recovered(cluster, session, client):
    """Hosts 3 and 4 are down, and the client stays away until host 1 has joined."""
    is_resumed = wait(lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0, 25, 0.5)
    demand(is_resumed or cluster.show(session).get("holders"), "30 acknowledged notes were deleted")
    is_whole = wait(lambda: len(cluster.with_a_base(session)) == 3, 40, 0.5)
    demand(is_whole, f"the crew has only {cluster.with_a_base(session)}, and is {cluster.state(session)}")
    client.come_back()
    must_have_the_notes(cluster, session, client)


def with_a_voters_own_disk(**how):
    cluster, session, client = in_a_power_cut(**how)
    client.leave()
    cluster.empty(1)
    shutil.copytree(cluster.directory / "own", cluster.data(1))
    cluster.start(*FIRST)
    must_be_recovered(cluster, session, client)


@case("R82", seconds=45)
def on_a_voters_own_disk():
    with_a_voters_own_disk()


@case("R82", seconds=45)
def sent_to_an_emptied_voter():
    cluster, session, client = in_a_power_cut()
    client.leave()
    cluster.empty(1)
    cluster.start(*OTHERS)
    # Long enough for three sweeps of tombstones.
    time.sleep(8)
    cluster.kill(3, 4)
    cluster.start(0, 2)
    must_be_recovered(cluster, session, client)


@case("R82", seconds=60)
def of_a_close_by_force():
    with_a_voters_own_disk(is_confirmed=False)


@case("R83", seconds=50)
def outside_the_crew():
    cluster, session, client = in_a_power_cut()
    cluster.start(3, 4)
    wait(lambda: client.ending, 10)
    cluster.start(*FIRST)
    must_have_the_notes(cluster, session, client)


@case("R82", seconds=35)
def control():
    with_a_voters_own_disk(is_closed=False)

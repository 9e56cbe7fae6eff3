"""A close cannot be given up, so no tombstone can end the clients of a crew that has carried on, or delete its inputs.

Hosts 0 to 2 are backed up. The session moves to hosts 1, 3 and 4, where it is closed and deleted. Hosts 0 to 2 come back from
their backups while the tombstones are out of reach, and an operator tries `--accept-loss`.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.histories import FIRST, back_up, carry_on_from_the_backups, put_the_backups_back

OTHERS = (1, 3, 4)


def move_on():
    cluster = Cluster(5, start=False)
    session, client = back_up(cluster)
    cluster.start(3, 4)
    for host in (0, 2):
        cluster.operate("host", "drain", host)
    return cluster, session, client


def must_stay_closed(cluster, session, client):
    wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    put_the_backups_back(cluster)
    client.come_back()
    is_resumed = wait(lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0, 6, 0.5)
    demand(not is_resumed and not client.is_served(2), "the closed session was resumed")
    demand(client.ending, f"its client is not told of the close: {client}")
    demand("has been closed" in (cluster.show(session).get("waits_for") or ""), "the backups were not kept to be saved")


@case("R83", seconds=35)
def of_a_close():
    cluster, session, client = move_on()
    cluster.operate("session", "close", session)
    must_stay_closed(cluster, session, client)


@case("R82", seconds=35)
def of_a_close_by_force():
    cluster, session, client = move_on()
    cluster.kill(*OTHERS)
    cluster.start(3, 4)
    cluster.operate("session", "close", session, "--force")
    must_stay_closed(cluster, session, client)


@case("R82", seconds=35)
def control():
    """Without a close the backups are resumed. Host 1 then returns in a power cut with the history that was given up."""
    cluster, session, client = move_on()
    # Long enough for every member to sync.
    time.sleep(2)
    cluster.kill(1)
    shutil.copytree(cluster.data(1), cluster.directory / "own")
    carry_on_from_the_backups(cluster, session, client)
    cluster.wait_until_whole(session)
    cluster.kill(*FIRST)
    client.leave()
    cluster.empty(1)
    shutil.copytree(cluster.directory / "own", cluster.data(1))
    cluster.start(*FIRST)

    is_resumed = wait(lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0, 25, 0.5)
    demand(is_resumed or cluster.show(session).get("holders"), "30 acknowledged notes were deleted")
    is_whole = wait(lambda: len(cluster.with_a_base(session)) == 3, 40, 0.5)
    demand(is_whole, f"the crew has only {cluster.with_a_base(session)}, and is {cluster.state(session)}")
    client.come_back()
    answer = client.answer_to(40, apps.read_note(31))
    demand(client.ending is None, f"its client is ended as {client.ending}, and it is {cluster.state(session)}")
    demand(answer and apps.note_text(answer) == "after the loss", f"the crew that carried on does not serve: {client}")

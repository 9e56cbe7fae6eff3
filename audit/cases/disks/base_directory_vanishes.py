"""A host whose whole base directory is deleted while it runs must stop counting as a copy.

Two hosts lose that directory, and have time to notice. A note is offered. Then the power is cut, and the third disk is lost.
In the control they lose everything in the directory instead, and fetch it again.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, wait_for

NOTICED_WITHIN_S = 25
SHORT_LOGS = "[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1"


def write_until_bases_are_needed(cluster, session, writer):
    def is_trimmed():
        writer.must_be_answered(*[bytes(60000)] * 5)
        return all(member["log_start"] > 0 for member in cluster.members(session).values())

    wait_for(is_trimmed, "every log to be cut")
    # A base that is still to be saved would fail, and so give the loss away.
    time.sleep(2)
    cluster.wait_until_whole(session)


def check(delete):
    cluster = Cluster(tables=SHORT_LOGS)
    session, writer = cluster.serve("notes", apps.notes())
    write_until_bases_are_needed(cluster, session, writer)
    for host in (0, 1):
        delete(cluster.data(host) / "bases")
    time.sleep(NOTICED_WITHIN_S)
    if not writer.answer_to(8, apps.note("a note")):
        return "nothing was acknowledged"
    cluster.kill(*cluster.hosts)
    cluster.empty(2)
    cluster.start(*cluster.hosts)
    answer = writer.answer_to(30, apps.read_note(1))
    demand(answer and apps.note_text(answer) == "a note", f"the acknowledged note is gone: {writer}")


@case("R50", seconds=65)
def on_two_hosts():
    return check(shutil.rmtree)


@case("R50", seconds=40)
def control():
    return check(lambda directory: [path.unlink(missing_ok=True) for path in [*directory.iterdir()] if path.suffix != ".owner"])

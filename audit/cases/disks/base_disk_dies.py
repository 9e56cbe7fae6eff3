"""A running host whose base disk answers nothing but errors must stop counting as a copy, until it works again.

Two hosts' base disks die, and they have time to notice. A note is offered. If it is acknowledged, the power is cut, those
disks are replaced, and the third host loses both of its own.
"""

import shutil
import time

from base_directory_vanishes import NOTICED_WITHIN_S, SHORT_LOGS, write_until_bases_are_needed
from harness import Cluster, apps, case, demand, machine
from harness.outcomes import SET_UP_S


def check(needs_bases):
    cluster = Cluster(tables=SHORT_LOGS, start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("dead_disk")
    cluster.start(*cluster.hosts, "t0")
    session, writer = cluster.serve("notes", apps.notes())
    if needs_bases:
        write_until_bases_are_needed(cluster, session, writer)
    twins = [cluster.data(host) / "bases.dead" for host in (0, 1)]
    for twin in twins:
        twin.touch()
    time.sleep(NOTICED_WITHIN_S)
    is_acknowledged = writer.answer_to(8, apps.note("a note"))
    if is_acknowledged:
        cluster.kill(*cluster.hosts)
        cluster.empty(2)
    for twin in twins:
        twin.unlink()
    if is_acknowledged:
        for twin in twins:
            shutil.rmtree(twin.with_suffix(""))
        cluster.start(*cluster.hosts)
    answer = writer.answer_to(30 if is_acknowledged else SET_UP_S, apps.read_note(1))
    what = "the acknowledged note is gone" if is_acknowledged else "the disks work again, and the session does not"
    demand(answer and apps.note_text(answer) == "a note", f"{what}: {writer}")


@case("R52", seconds=45)
def with_the_bases():
    check(needs_bases=True)


@case("R53", seconds=45)
def of_a_session_that_has_only_its_bundle_there():
    check(needs_bases=False)

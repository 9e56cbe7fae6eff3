"""The directories of a session that the release bf8c219 closed, and then reopened from backups. To have it write them:

    STATITE=<its binary> PYTHONPATH=audit:audit/cases python3 -m harness.reopened_session

Hosts 3 and 4 have tombstones of the close. In `away` they have been down ever since. In `returned` they have run beside the
reopened session.
"""

import json
import shutil
import time
from pathlib import Path

from . import apps, machine
from .cluster import Cluster
from .histories import back_up, carry_on_from_the_backups
from .outcomes import wait_for
from .releases import ARCHIVES, pack, recording

ARCHIVE = ARCHIVES / "reopened-session.tar.xz"
AWAY = (3, 4)


def reopen(into: Path, do_hosts_return: bool) -> None:
    cluster = Cluster(5, start=False)
    session, client = back_up(cluster)
    cluster.start(*AWAY)
    for host in (0, 2):
        cluster.operate("host", "drain", host)
    cluster.operate("session", "close", session)
    wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    # Long enough for every member to sync.
    time.sleep(2)
    carry_on_from_the_backups(cluster, session, client)
    cluster.wait_until_whole(session)
    if do_hosts_return:
        cluster.start(*AWAY)
    time.sleep(6)
    client.must_be_answered(b"hello")

    cluster.kill(*cluster.processes)
    shutil.move(cluster.directory / "data", into)
    (into / "seen.json").write_text(json.dumps([session, client.acknowledged, *client.latest]))


if __name__ == "__main__":
    with recording():
        data = machine.new_directory("data")
        reopen(data / "away", do_hosts_return=False)
        reopen(data / "returned", do_hosts_return=True)
        pack(data, ARCHIVE)

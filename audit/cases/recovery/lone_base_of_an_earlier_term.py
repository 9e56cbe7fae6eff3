"""A save must start from the newest base that is left, also if no log leads to it and the source has changed since.

One host's log is put back to before its base. It joins again while the link is too slow for a new base to arrive, and then
both other disks are lost.
"""

import json
import shutil

from base_directory_vanishes import SHORT_LOGS
from harness import Cluster, apps, case, demand, need, still_sky, wait_for

NOTE = "a note that only the base has"


@case("R57", seconds=60)
def after_a_move():
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 20"), tables=SHORT_LOGS)
    session, writer = cluster.serve("notes", apps.notes(16))
    writer.must_be_served()
    old, successor, source = sorted(cluster.hosts, key=lambda host: host == writer.source)
    log, backup, saved = cluster.data(old) / "log", cluster.directory / "backup", cluster.directory / "saved"
    log_start = lambda host: cluster.members(session).get(host, {}).get("log_start", 0)

    def write_until_trimmed(*hosts):
        end = max(member["log_end"]["index"] for member in cluster.members(session).values())
        is_done = lambda: writer.must_be_answered(*[bytes(60000)] * 5) and all(log_start(it) > end for it in hosts)
        wait_for(is_done, "the logs to be cut")
        return end

    cluster.freeze(old)
    shutil.copytree(log, backup)
    cluster.thaw(old)
    writer.must_be_answered(apps.note(NOTE))
    write_until_trimmed(old)
    cluster.operate("session", "move", session, "--to", successor)
    cluster.kill(old)
    shutil.rmtree(log)
    backup.rename(log)
    end = write_until_trimmed(successor, source)

    cluster.start(old)
    wait_for(lambda: log_start(old) > end, "its log to begin anew")
    cluster.kill(successor, source)
    need(old not in cluster.with_a_base(session), "the new base has arrived")
    cluster.empty(successor, source)
    cluster.start(successor, source)
    wait_for(lambda: cluster.state(session) == "lost", "the session to be lost")

    said = cluster.attempt("session", "save", session, "--out", saved).text
    cluster.operate("session", "close", session, "--force")
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", saved, "--json"))["id"]
    answer = cluster.client(restored, 1).must_be_answered(apps.read_note(1))
    demand(apps.note_text(answer) == NOTE, f"the save lacks the note: {said}")

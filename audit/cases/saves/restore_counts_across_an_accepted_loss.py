"""A session is saved, goes back to backups from before that save, and takes new inputs. A restore of the save lacks those, and
must not say that there are none."""

import json

from harness import Cluster, apps, case, demand, disks, histories, need, say

SAVED, LATER = 40, 25


def restore_the_earlier_save(is_rolled_back):
    cluster = Cluster()
    session, first = cluster.serve("job", apps.notes())
    first.must_be_answered(apps.note("before the backup"))
    disks.back_up(cluster, *cluster.hosts)
    first.must_be_answered(*[apps.note("saved")] * SAVED)
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    first.leave()
    second = cluster.client(session, 1, is_away=True)
    if is_rolled_back:
        histories.put_the_backups_back(cluster)
        histories.wait_for_an_operator(cluster, session)
        cluster.operate("session", "resume", session, "--accept-loss", "--wait", "60s")
    second.come_back()
    second.must_be_answered(*[apps.note("later")] * LATER)
    cluster.operate("session", "close", session, "--save", cluster.directory / "last", "--wait", "60s")

    restored = cluster.attempt("session", "restore", "again", "--from", cluster.directory / "saved", "--json")
    need(restored.status == 0, restored.text)
    notes = apps.note_count(cluster.client("again", 2).must_be_answered(b"count"))
    need(notes == 1 + SAVED, f"the restored session has {notes} notes")
    missing = json.loads(restored.output)["after_the_save"]
    say(missing, restored.errors)
    demand(
        missing is None or missing["inputs"] == LATER,
        f"{LATER} inputs were acknowledged after the save, and the restore counts {missing}, and warns `{restored.errors}`",
    )


@case("O2940", seconds=20)
def and_says_that_nothing_is_missing():
    restore_the_earlier_save(is_rolled_back=True)


@case("O2940")
def control():
    restore_the_earlier_save(is_rolled_back=False)

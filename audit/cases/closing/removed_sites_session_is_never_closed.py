"""A site is destroyed, and is taken out of the configuration with its stations. Its session must still be saved, closed by force
and restored at another site."""

import re

from harness import Cluster, apps, case, changes, demand, say, still_sky


def move_the_session(is_removed):
    cluster = Cluster(3, still_sky(3, sites=("farm", "spare")))
    saved = cluster.directory / "saved"
    session, client = cluster.serve("job", apps.notes(), "--site", "spare")
    client.must_be_answered(apps.note("kept"))
    client.leave()
    if is_removed:
        cluster.stations.kill("spare/1", "spare/2")
        changes.edit(cluster.file, ', "spare"', "")
        cluster.file.write_text(re.sub(r',\s*"spare/\d"', "", cluster.file.read_text()))
        cluster.operate("cluster", "apply", "--force")
    cluster.operate("session", "save", session, "--out", saved)
    closed = cluster.attempt("session", "close", session, "--force")
    restored = cluster.attempt("session", "restore", "copy", "--from", saved, "--site", "farm", "--original-will-never-run")
    say(cluster.attempt("cluster", "add-stations", "--site", "spare", "--wait", "0s").text, cluster.page(0, "health"))
    demand(not closed.status and not restored.status, f"it cannot be closed or restored: {closed.text} / {restored.text}")


@case("H1412", seconds=25)
def after_a_forced_apply():
    move_the_session(is_removed=True)


@case("H1412")
def control():
    move_the_session(is_removed=False)

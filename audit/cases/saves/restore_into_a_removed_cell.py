"""A restore must not report success in a cell that `apply` has removed meanwhile."""

import re
import signal

from harness import Cluster, apps, case, changes, demand, say, wait_for


def check(is_removed):
    cluster = Cluster(keys="file_pool_mib = 0")
    saved = cluster.directory / "saved"
    cluster.serve("job", apps.notes(64))
    cluster.operate("session", "close", "job", "--save", saved)
    changes.add_cell(cluster)
    cluster.attempt("host", "drain", "0.0", "--wait", "0s")  # So that cell 1 is chosen.
    restore = cluster.operate_in_background("session", "restore", "copy", "--from", saved)
    wait_for(lambda: list((cluster.data("0.1") / "bases").glob("*.draft")), "the upload", every=0.002)
    restore.send_signal(signal.SIGSTOP)  # Or a slow link.
    if is_removed:
        cluster.file.write_text(re.sub(r"\[\[book.hosts\]\]\nhost = \d\ncell = 1\n.*\n.*\n", "", cluster.file.read_text()))
        cluster.operate("cluster", "apply")
    restore.send_signal(signal.SIGCONT)
    say(restore.wait(), cluster.log("operator"))
    demand(restore.wait() != 0 or cluster.show("copy"), "the restore exited with 0, and no command knows the session")


@case("O138")
def cell_removed_during_the_upload():
    check(True)


@case("O138")
def control():
    check(False)

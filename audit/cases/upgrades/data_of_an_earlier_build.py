"""A host must not take an earlier build's data for an empty disk. It either refuses to start or shows the session.

files/earlier-build.tar.gz was written by commit 9228d0c, and holds a session with 20 acknowledged notes.
"""

import shutil

from harness import Cluster, case, demand, machine, wait


@case("R9")
def of_commit_9228d0c():
    cluster = Cluster(keys='keep_unused_bundles = "2s"', start=False)
    shutil.unpack_archive(machine.FILES / "earlier-build.tar.gz", cluster.data(0))
    cluster.start(1, 2)
    cluster.start(0, may_refuse=True)
    if wait(lambda: not cluster.is_running(0), 5):
        return f"the host refused to start: {cluster.log(0)}"
    bundles = len(list(cluster.data(0).glob("bases/*.bundle")))
    demand(
        "notes" in cluster.attempt("session", "list").output,
        f"the host started and shows no session. {bundles} of 1 bundles are left",
    )

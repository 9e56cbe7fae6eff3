"""Exit status 2 of `apply` and `revoke` means that nothing was changed. Here their output goes to a full disk."""

import subprocess

from harness import Cluster, case, changes, demand, machine


def revoke(output):
    cluster = Cluster(4)
    cluster.operate("session", "list")
    with open(output, "w") as log:
        command = [machine.statite(), "cluster", "revoke", "host", "3", "--cluster", cluster.file]
        status = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
    versions = changes.versions(cluster, [0, 1, 2])
    demand(status != 2 or max(versions) == 1, f"it exited with 2, and the revocation is in force: versions {versions}")


@case("O1416")
def with_a_full_log():
    revoke("/dev/full")


@case("O1416")
def control():
    revoke("/dev/null")

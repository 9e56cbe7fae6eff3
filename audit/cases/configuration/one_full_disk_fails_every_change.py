"""A change is confirmed once a majority of the hosts has it, and `apply` and `revoke` then exit with 0.

One host of four has a full base disk. It has drained, and holds nothing.
"""

from harness import Cluster, case, changes, demand, disks, machine, wait_for


def change_beside_a_full_disk(is_running):
    cluster = Cluster(4, start=False)
    machine.mount(cluster.data(3) / "bases", 64)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to count", every=0.2)
    # Once it has this file, the host replaces no other, which would free a block.
    wait_for((cluster.data(3) / "bases/agreed-time").exists, "the host to settle")
    disks.fill(cluster.data(3) / "bases")
    wait_for(lambda: cluster.page(3, "health")[0] == 503, "the host to see that its disk is full")
    disks.fill(cluster.data(3) / "bases")
    if not is_running:
        cluster.kill(3)

    machine.run("keys", "operator", "--key", cluster.key, "--out", cluster.directory / "stolen")
    revoked = [cluster.attempt("cluster", "revoke", "credential", cluster.directory / "stolen") for _ in range(2)]
    changes.edit(cluster.file, 'sites = ["farm"]', 'sites = ["farm", "annex"]')
    applied = [cluster.attempt("cluster", "apply") for _ in range(2)]
    statuses = [each.status for each in revoked + applied]
    demand(statuses == [0] * 4, f"three hosts of four have both changes, and the statuses are {statuses}: {applied[-1].text}")


@case("T1184")
def while_its_host_runs():
    change_beside_a_full_disk(is_running=True)


@case("T1184")
def control():
    change_beside_a_full_disk(is_running=False)

"""`session create` must not succeed for a session that a restart would lose.

Two of the three hosts cannot write while the session is founded. All three then restart with the disks that they had.
"""

import resource

from harness import Cluster, apps, case, demand, expected_to_fail, wait


def create_and_restart(failing):
    cluster = Cluster()
    app = apps.probe()
    cluster.operate("deploy", app)
    for host in failing:
        resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    created = cluster.attempt("session", "create", "turbine", "--app", app)
    cluster.restart(*cluster.hosts)
    if created.status == 0:
        client = cluster.client("turbine")
        wait(lambda: client.served or client.ending, 20)
        demand(client.served, f"the creation succeeded, and after a restart the session is {cluster.state('turbine')}")
    return created.text


@case("O20")
@expected_to_fail("the creation succeeded")
def on_one_disk():
    return create_and_restart([1, 2])


@case("O20")
def control():
    return create_and_restart([2])

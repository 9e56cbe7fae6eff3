"""`session create` must not succeed for a session that a restart would lose.

Two of the three hosts cannot write while the session is founded. All three then restart with the disks that they had.
"""

import resource

from harness import Cluster, apps, case, demand, wait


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
    else:
        demand(len(failing) > 1, f"two hosts could write, but the creation failed: {created.text}")
        if "deleted" not in created.text:
            cluster.operate("session", "close", "--force", "turbine")
        again = cluster.attempt("session", "create", "turbine", "--app", app)
        demand(again.status == 0, f"the creation cannot be repeated: {again.text}")
    return created.text


@case("O20", seconds=40)
def on_one_disk():
    return create_and_restart([1, 2])


@case("O20")
def control():
    return create_and_restart([2])

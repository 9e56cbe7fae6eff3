"""`session create` must not succeed for a session that a restart would lose.

Two of the three hosts cannot write while the session is founded. All three then restart with the disks that they had.
"""

import resource
import time

from harness import Cluster, apps, case, demand, disks, wait, wait_for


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


@case("O20", seconds=60)
def starts_as_the_command_gives_up():
    """The disks come back just after the command's last look, and a silent fourth host slows what it does next."""
    cluster, app = Cluster(4), apps.probe()
    cluster.operate("deploy", app)
    cluster.kill(3)
    for host in (1, 2):
        resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    creation = cluster.operate_in_background("session", "create", "turbine", "--app", app)
    wait_for(lambda: disks.holds(cluster.data(0) / "log", b"turbine"), "the session to be founded")
    founded, token = time.time(), cluster.token("turbine")
    time.sleep(max(0, founded + 32.5 - time.time()))
    for host in (1, 2):
        resource.prlimit(cluster.processes[host].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    client = cluster.client("turbine", token=token)
    client.must_be_served()
    creation.wait()
    demand(client.is_served(20), f"a session with an acknowledged input was deleted: {cluster.log('operator')}")

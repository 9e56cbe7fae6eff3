"""`session create` is interrupted between recording its name and founding its crew. A frozen station holds it at that point."""

import signal
import time

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.disks import holds


@case("O201", seconds=25)
def by_control_c():
    cluster, app, name = Cluster(), apps.notes(), "interrupted"
    cluster.serve("first", app)
    cluster.stations.signal(signal.SIGSTOP, "farm/2")
    command = cluster.operate_in_background("session", "create", name, "--app", app)
    # The command may first check that both answer, so the second gets a millisecond now and then.
    def is_recorded():
        cluster.stations.signal(signal.SIGCONT, "farm/2")
        time.sleep(0.001)
        cluster.stations.signal(signal.SIGSTOP, "farm/2")
        return wait(lambda: holds(cluster.stations.data("farm/1"), name.encode()), 0.3)

    wait_for(is_recorded, "the first station to record the name")
    command.send_signal(signal.SIGINT)
    cluster.stations.signal(signal.SIGCONT, "farm/2")
    command.wait()

    def exists():
        cluster.attempt("session", "create", name, "--app", app)
        return cluster.attempt("status").status == 0 and cluster.state(name) == "serving"

    demand(wait(exists, 15, 1), f"a session that never existed keeps its name: {cluster.attempt('session', 'show', name).text}")

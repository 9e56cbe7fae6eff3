"""After a power cut one disk is empty, and 4 s later so is that of a host outside the crew. Two voters have every input."""

import time

from harness import Cluster, apps, case, demand, wait

APART_S, BACK_WITHIN_S = 4, 30


def power_cut(second_is_emptied):
    cluster = Cluster(5)
    session, client = cluster.serve("notes", apps.probe())
    crew = [holder["host"] for holder in cluster.show(session)["holders"]]
    spare = min(set(cluster.hosts) - set(crew))
    cluster.kill(*cluster.hosts)
    cluster.empty(crew[-1])
    cluster.start(*cluster.hosts)
    time.sleep(APART_S)
    cluster.restart(spare, emptied=second_is_emptied)
    is_back = wait(lambda: cluster.state(session) == "serving", BACK_WITHIN_S, 0.3)
    demand(is_back, f"it does not reopen, and waits for {cluster.show(session).get('waits_for')}")


@case("R81", seconds=45)
def on_a_host_outside_the_crew():
    power_cut(True)


@case("R81", seconds=25)
def control():
    power_cut(False)

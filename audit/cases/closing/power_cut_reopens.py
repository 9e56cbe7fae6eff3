"""After a power cut, a recovery must not wait for hosts that the sky says it cannot hear from."""

import time

from harness import Cluster, apps, case, changes, demand, sky_of


def cut_power(cluster, sessions, hosts):
    """Only these hosts are started again."""
    cluster.kill(*(name for name in cluster.processes.copy() if not str(name).startswith("t")))
    cluster.start(*hosts)
    for session, client in sessions:
        demand(client.is_served(30), f"nothing was lost, and after the power cut the session is {cluster.state(session)}")


@case("R23", seconds=40)
def beside_hosts_that_no_link_leads_to():
    links = ", ".join(f"{{ between = {pair} }}" for pair in ([0, 1], [1, 2], [0, 2], [3, 4]))
    windows = [(-10, 100_000)] * 3 + [(200, 1000)] * 2
    cluster = Cluster(5, sky_of(windows, more=f'topology = "listed"\nlinks = [{links}]'), start=False)
    cluster.start(0, 1, 2, "t0")
    cut_power(cluster, [cluster.serve("turbine", apps.probe())], [0, 1, 2])


@case("R23", seconds=40)
def beside_hosts_that_are_out_of_reach():
    cluster = Cluster(5, sky_of([(-10, 100_000)] * 3 + [(50_000, 60_000)] * 2), start=False)
    cluster.start(0, 1, 2, "t0")
    cut_power(cluster, [cluster.serve("turbine", apps.probe())], [0, 1, 2])


@case("R23", seconds=40)
def while_another_cell_stays_down():
    cluster = Cluster(4)
    changes.add_cell(cluster)
    sessions = [cluster.serve("turbine", apps.probe(), "--cell", 1)]
    cut_power(cluster, sessions, [f"{host}.1" for host in cluster.hosts])


@case("R25", seconds=45)
def of_an_idle_session_after_other_hosts_have_set_for_good():
    windows = [(-10, 100_000)] * 3 + [(-10, 5)] * 2
    cluster = Cluster(5, sky_of(windows, more="reach_after_s = 1"), start=False)
    cluster.start(0, 1, 2, "t0")
    session = cluster.serve("turbine", apps.probe())
    time.sleep(15)
    cut_power(cluster, [session], [0, 1, 2])

"""A closed session keeps a silent client's outputs for 10 s. Neither a drain nor `apply` may take them away meanwhile."""

from harness import Cluster, apps, case, changes, demand, wait
from removed_cell_keeps_serving import take_cell_out_of_the_file


def close_with_an_output_left(cluster, *flags):
    session, sender = cluster.serve("job", apps.probe(), *flags)
    away = cluster.client(session, 1)
    away.must_be_answered(b"hello")
    away.leave()
    sender.must_be_served(apps.broadcast(1, 10))
    cluster.operate("session", "close", session, "--wait", "60s")
    return session, away


@case("O1008", seconds=25)
def through_a_drain():
    cluster = Cluster()
    session, _ = close_with_an_output_left(cluster)
    said = cluster.operate("host", "drain", 0)
    demand(0 not in cluster.members(session), f"the host is one of three that keep the outputs: {said}")


@case("O1008", seconds=30, cores=1)
def through_the_removal_of_its_cell():
    cluster = Cluster()
    changes.add_cell(cluster)
    _, away = close_with_an_output_left(cluster, "--cell", 1)
    had = away.output_count
    take_cell_out_of_the_file(cluster)
    applying = cluster.operate_in_background("cluster", "apply")
    wait(lambda: "cell has been removed" in cluster.log("0.1"), 3)
    away.come_back()
    demand(wait(lambda: away.output_count > had, 10), f"it returned in time, and lacks its output: {away}")
    demand(applying.wait() == 0, "the cell could not be removed once its session was closed")

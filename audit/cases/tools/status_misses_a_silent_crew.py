"""`status` must fail while an open session is not serving, even if its whole crew is down."""

import signal

from harness import Cluster, apps, case, changes, demand, need, say


def check(down):
    cluster = Cluster()
    changes.add_cell(cluster)
    _, client = cluster.serve("job", apps.probe(), "--cell", 1)
    cluster.kill(*down)
    need(not client.is_served(4), "the session is served")
    status = cluster.attempt("status")
    say(status.output)
    demand(status.status == 1, f"the client is refused, and status exits with {status.status}")


@case("O28")
def a_cell_is_down():
    check(["0.1", "1.1", "2.1"])


@case("O28")
def two_are_down_and_one_is_empty():
    cluster = Cluster()
    cluster.serve("job", apps.probe())
    cluster.kill(0, 1)
    cluster.restart(2, emptied=True)
    demand(cluster.attempt("status").status, "status succeeds through a host that reaches no other")
    cluster.signal(signal.SIGHUP, 2)
    status = cluster.attempt("status")
    demand(status.status == 1, f"nobody serves the session, and status exits with {status.status}")


@case("O28")
def control():
    check(["0.1", "1.1"])


@case("O28")
def dead_hosts_that_hold_nothing() -> None:
    cluster = Cluster(5)
    session, _ = cluster.serve("job", apps.probe())
    cluster.kill(*(host for host in cluster.hosts if host not in cluster.members(session)))
    need(len(cluster.processes) == 4, "the session has more than three members")
    status = cluster.attempt("status")
    demand(status.status == 0, f"dead hosts of which stations know all fail status: {status.text}")

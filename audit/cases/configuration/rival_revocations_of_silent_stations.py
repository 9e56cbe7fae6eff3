"""stations.md says that two commands cannot take both of a site's stations. Here both stations are down."""

from harness import Cluster, apps, case, changes, demand


def revoke_both(at_once):
    cluster = Cluster()
    cluster.serve("job", apps.notes())
    stations, commands = cluster.stations, []
    stations.kill(*stations.names)
    for name, file in zip(stations.names, (cluster.file, changes.other_operator(cluster, "other")), strict=True):
        words = ("cluster", "revoke", "station", name, "--will-never-run", "--discard-records")
        commands.append(cluster.operate_in_background(*words, file=file))
        if not at_once:
            commands[-1].wait()
    statuses = [it.wait() for it in commands]
    cluster.attempt("cluster", "pull")
    demand(stations.states(), f"the commands exited with {statuses}, and the site has no station left")


@case("O1607")
def at_once():
    revoke_both(at_once=True)


@case("O1607", seconds=30)
def through_hosts_that_are_no_majority():
    """Each operator reaches one host, so neither could see the other's mark."""
    cluster = Cluster()
    cluster.serve("job", apps.notes())
    stations, other = cluster.stations, changes.other_operator(cluster, "other")
    stations.kill(*stations.names)
    cluster.kill(1, 2)
    first = cluster.attempt("cluster", "revoke", "station", "farm/1", "--will-never-run", "--discard-records")
    cluster.kill(0)
    cluster.start(1, 2)
    cluster.attempt("cluster", "revoke", "station", "farm/2", "--will-never-run", "--discard-records", file=other)
    cluster.start(0)
    changes.wait_for_version(cluster, 2)
    cluster.operate("cluster", "apply", file=other)
    demand(stations.states(), "the site has no station left")
    demand(first.status == 2 and "majority" in first.text, f"the first command exited with {first.status}: {first.text}")


@case("O1607", seconds=30)
def relying_on_a_station_that_then_stops():
    """The first operator reaches one host and both stations, and the second only the other hosts."""
    cluster = Cluster()
    cluster.serve("job", apps.notes())
    stations, other = cluster.stations, changes.other_operator(cluster, "other")
    cluster.kill(1, 2)
    cluster.attempt("cluster", "revoke", "station", "farm/1", "--discard-records")
    stations.kill(*stations.names)
    cluster.kill(0)
    cluster.start(1, 2)
    cluster.attempt("cluster", "revoke", "station", "farm/2", "--will-never-run", "--discard-records", file=other)
    cluster.start(0)
    changes.wait_for_version(cluster, 2)
    cluster.operate("cluster", "apply", file=other)
    demand(stations.states(), "the site has no station left")


@case("O1607")
def control():
    revoke_both(at_once=False)

"""stations.md says that two commands cannot take both of a site's stations. Here both stations are down."""

from harness import Cluster, apps, case, changes, demand, expected_to_fail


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
@expected_to_fail("no station left")
def at_once():
    revoke_both(at_once=True)


@case("O1607")
def control():
    revoke_both(at_once=False)

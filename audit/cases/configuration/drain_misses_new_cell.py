"""A drain must cover every cell of its host, even one that the operator's cluster file does not have yet."""

import time

from harness import Cluster, apps, case, changes, demand, wait_for


@case("O9")
def with_an_older_file():
    cluster = Cluster(4)
    older = changes.other_operator(cluster, "older")
    changes.add_cell(cluster)
    session = cluster.create("turbine", apps.probe(), "--cell", 1)
    wait_for(lambda: cluster.state(session) == "serving", "the session to be served")
    source = cluster.show(session)["source"]
    drain = cluster.attempt("host", "drain", source, "--wait", "30s", file=older)
    time.sleep(3)
    demand(
        drain.status != 0 or cluster.show(session)["source"] != source,
        f"3 s after `host drain {source}` succeeded, that host is still the source of a session in the new cell",
    )

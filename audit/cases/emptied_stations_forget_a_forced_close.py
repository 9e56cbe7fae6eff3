"""A close is final. This one reaches only the stations, which then all get new disks."""

import json

from harness import Cluster, apps, case, demand, expected_to_fail, need


def close_and_return(forgets):
    cluster = Cluster(7)
    session, _ = cluster.serve("job", apps.notes())
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    if forgets:
        cluster.stations.forget()
    cluster.thaw(*crew)
    demand(not cluster.client(session, 1, token=token).is_served(15), "the closed session serves again")


@case("O1405", seconds=30)
@expected_to_fail("the closed session serves again")
def after_both_are_initialised():
    close_and_return(forgets=True)


@case("O1405", seconds=30)
def control():
    close_and_return(forgets=False)

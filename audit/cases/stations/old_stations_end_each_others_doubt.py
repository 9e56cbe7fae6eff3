"""A close is final. Only three stations have this one. The third gets a new disk, and the others ones from before it was added.

The hosts know of all three, so the loss of the third's record must make the session wait.
"""

import json
import shutil

from harness import Cluster, apps, case, demand, need, wait_for


def close_and_return(have_current_files, is_revoked=False):
    cluster = Cluster(7)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    stations.back_up()
    cluster.attempt("cluster", "add-stations", "--stations", 3, "--wait", "0s")
    stations.install("farm/3")
    stations.start("farm/3")
    cluster.operate("cluster", "add-stations", "--stations", 3)
    client.must_be_served()
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    for name in stations.names if have_current_files else ["farm/3"]:
        shutil.copy(cluster.file, stations.file(name, "toml"))
    if is_revoked:
        stations.kill("farm/3")
        stations.revoke("farm/3")
        stations.names.remove("farm/3")
    stations.forget()
    wait_for(lambda: set(stations.states().values()) == {"up"}, "the stations to catch up", 0.2)
    cluster.thaw(*crew)
    demand(not cluster.client(session, 1, token=token).is_served(12), "the closed session serves again")


@case("O1613", seconds=25)
def with_their_first_cluster_files():
    close_and_return(have_current_files=False)


@case("O1613", seconds=25)
def with_the_third_revoked():
    close_and_return(have_current_files=False, is_revoked=True)


@case("O1613", seconds=25)
def control():
    close_and_return(have_current_files=True)

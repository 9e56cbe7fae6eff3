"""`revoke` refuses a site's last station, and one whose records no other station keeps. Two operators each revoke one at once."""

import json

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, changes, demand, need, say


def revoke_both(at_once):
    cluster = Cluster(7, start=False, has_network=True)
    stations = cluster.stations
    stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("before the close"))
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)

    # Each command's checks then take longer than the gap between their starts.
    cluster.network.impose([(FIRST_HOST + host, FIRST_STATION + n) for host in cluster.hosts for n in (0, 1)], hold_s=0.4)
    commands = []
    for name, file in zip(stations.names, (cluster.file, changes.other_operator(cluster, "other")), strict=True):
        commands.append(cluster.operate_in_background("cluster", "revoke", "station", name, file=file))
        if not at_once:
            commands[-1].wait()
    statuses = [it.wait() for it in commands]
    say(statuses, cluster.log("operator"))
    cluster.attempt("cluster", "pull")
    demand(stations.states(), f"the commands exited with {statuses}, and the site has no station left")
    stations.add(*["farm/3", "farm/4"][: 2 - len(stations.states())])
    cluster.thaw(*crew)
    visitor = cluster.client(session, 1, token=token)
    is_served = visitor.is_served(10, apps.note("after the close"))
    demand(not is_served, f"the commands exited with {statuses}, and the closed session serves again")


@case("O1414", seconds=45)
def at_once():
    revoke_both(at_once=True)


@case("O1414", seconds=45)
def control():
    revoke_both(at_once=False)

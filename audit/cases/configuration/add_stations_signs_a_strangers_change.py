"""While a leaked key is replaced, `retire` must list what its holder has changed, so that the operator can undo it."""

import json

from harness import Cluster, case, changes, demand, need, wait_for


def replace_a_leaked_key(adds_a_station):
    cluster = Cluster(4)
    stranger = changes.other_operator(cluster, "stranger")
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    new_key = changes.add_key(cluster)
    cluster.operate("cluster", "revoke", "host", 3, file=stranger)
    changes.renew_all(cluster, new_key, [0, 1, 2])
    if adds_a_station:
        add = ("cluster", "add-stations", "--stations", 3, "--key", new_key)
        cluster.attempt(*add, "--wait", "0s")
        cluster.stations.install("farm/3")
        cluster.stations.start("farm/3")
        cluster.operate(*add)
    else:
        cluster.operate("cluster", "revoke", "client", "0" * 32, 1, "--key", new_key)

    retired = cluster.attempt("cluster", "authority", "retire", "--force", "--other-changes", "undo", "--key", new_key)
    shown = json.loads(cluster.operate("cluster", "show", "--json"))
    need(len(shown["authorities"]) == 1, retired.text)
    revoked = shown["revoked"]["hosts"]
    demand(not revoked, f"after `--other-changes undo`, hosts {revoked} are revoked for good")


@case("S1575")
def between_add_and_retire():
    replace_a_leaked_key(adds_a_station=True)


@case("S1575")
def control():
    replace_a_leaked_key(adds_a_station=False)

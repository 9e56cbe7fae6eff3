"""A connected client whose token's key is retired must be told `bad_token`, and not to keep trying."""

import time

from harness import Cluster, apps, case, changes, demand, wait


@case("O17", seconds=25)
def key_retired_by_force():
    cluster = Cluster()
    _, client = cluster.serve("turbine", apps.probe())
    client.must_be_served()
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    time.sleep(1)
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key)
    wait(lambda: client.ending, 20)
    demand(client.ending == "bad_token", f"after 20 s the client has not been told bad_token: {client}")

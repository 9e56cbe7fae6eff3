"""`resume --accept-loss --bar N` must bar that client or fail."""

import time

from harness import Cluster, apps, case, demand


@case("O132")
def while_serving():
    cluster = Cluster()
    _, other = cluster.serve("job", apps.probe())
    unwanted = cluster.client("job", 3)
    unwanted.must_be_served()
    told = cluster.operate("session", "resume", "job", "--accept-loss", "--bar", 3)
    time.sleep(1)
    unwanted.come_back()
    demand(not unwanted.is_served(3), f"client 3 is served after exit 0: {told}")
    cluster.operate("session", "resume", "job", "--accept-loss", "--bar", "3,4")
    other.must_be_served()

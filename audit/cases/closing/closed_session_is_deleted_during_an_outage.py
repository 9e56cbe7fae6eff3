"""A client that returns within 10 s of a close gets its outputs. Time in which both stations are down is not its own."""

import time

from harness import Cluster, apps, case, demand, wait


@case("O1320", seconds=30)
def of_both_stations():
    cluster = Cluster()
    session, sender = cluster.serve("job", apps.probe())
    absent = cluster.client(session, 1)
    absent.must_be_answered(b"hello")
    absent.leave()
    sender.must_be_served(apps.broadcast(5, 100))
    cluster.operate("session", "close", session)
    cluster.stations.kill(*cluster.stations.names)
    time.sleep(14)
    cluster.stations.start(*cluster.stations.names)
    absent.come_back()
    wait(lambda: absent.ending, 20)
    demand((absent.output_count, absent.ending) == (6, "closed"), f"it returned as soon as it could: {absent}")

"""A save over a slow ground link must finish, although the session's crew moves on meanwhile."""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, moving_sky, say, still_sky


def check(sky):
    cluster = Cluster(6, sky, has_network=True)
    session, client = cluster.serve("job", apps.notes(8))
    client.must_be_served(apps.note("x"))
    time.sleep(30)
    # So that the session has a base under a still sky too.
    cluster.restart(cluster.show(session)["source"], emptied=True)
    time.sleep(8)
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=1.5, queue_s=0.2)
    began = time.time()
    close = cluster.attempt("session", "close", "job", "--save", cluster.directory / "saved")
    say(time.time() - began, close, cluster.state(session))
    demand(close.status == 0, close.text)
    cluster.operate("session", "restore", "job", "--from", cluster.directory / "saved")


@case("O68", cores=1, seconds=100)
def moving():
    check(moving_sky(6))


@case("O68", cores=1, seconds=100)
def control():
    check(still_sky(6))

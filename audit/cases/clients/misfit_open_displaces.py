"""An `open` that is itself refused must displace nobody, even at the terminal that serves the same client."""

import time

from harness import Cluster, apps, case, demand, wait_for


def demand_that_it_survives(headset, intruder):
    wait_for(lambda: intruder.ending, "the second connection to be refused")
    demand(
        headset.is_served(3),
        f"a connection that was refused as {intruder.ending} ended the headset that was being served, as {headset.ending}",
    )


def open_afresh(terminal):
    cluster = Cluster(terminals=2)
    session, headset = cluster.serve("turbine", apps.probe())
    headset.must_be_served()
    demand_that_it_survives(headset, cluster.client(session, token=headset.token, terminal=terminal))


def open_with_an_expired_token(terminal):
    cluster = Cluster(terminals=2)
    session = cluster.create("turbine", apps.probe())
    lasting, brief = cluster.token(session), cluster.token(session, 0, "--expires", "5s")
    headset = cluster.client(session, token=brief)
    headset.must_be_served()
    with headset.lock:
        headset.renew(lasting)
    time.sleep(7)
    headset.must_be_served()
    demand_that_it_survives(headset, cluster.client(session, token=brief, terminal=terminal))


@case("O16")
def fresh_open_of_a_used_token():
    open_afresh("t0")


@case("O16")
def expired_token():
    open_with_an_expired_token("t0")


@case("O16")
def control():
    """The second connection goes to another terminal."""
    open_afresh("t1")
    open_with_an_expired_token("t1")

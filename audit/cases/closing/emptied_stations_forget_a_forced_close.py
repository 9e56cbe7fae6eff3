"""A close is final. This one reaches only the stations, which then all get new or old disks."""

import json
import shutil
import time

from harness import Cluster, apps, case, demand, need, wait_for


def close_and_return(forgets, keeps_a_backup=False):
    cluster = Cluster(7)
    session, _ = cluster.serve("job", apps.notes())
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    if keeps_a_backup:
        cluster.stations.back_up()
        shutil.rmtree(cluster.stations.file("farm/2", "backup"))
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    if forgets:
        cluster.stations.forget()
    cluster.thaw(*crew)
    demand(not cluster.client(session, 1, token=token).is_served(15), "the closed session serves again")


@case("O1405", seconds=30)
def after_both_are_initialised():
    close_and_return(forgets=True)


@case("O1405", seconds=30)
def after_one_is_initialised_and_one_put_back():
    close_and_return(forgets=True, keeps_a_backup=True)


@case("O1405", seconds=35)
def after_both_are_put_back():
    cluster = Cluster(7)
    session, _ = cluster.serve("job", apps.notes())
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.stations.back_up()
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    # Stations poll the hosts once a second.
    time.sleep(2.5)
    cluster.stations.forget()
    time.sleep(2.5)
    cluster.thaw(*crew)
    demand(not cluster.client(session, 1, token=token).is_served(15), "the closed session serves again")


@case("O1405", seconds=30)
def control():
    close_and_return(forgets=False)


@case("O1405")
def open_sessions_carry_on_at_an_operators_word():
    cluster = Cluster()
    (first, one), (second, other) = (cluster.serve(name, apps.echo()) for name in ("first", "second"))
    cluster.stations.forget()
    wait_for(lambda: cluster.state(first) == "unconfirmed", "the session to ask for an operator", every=0.2)
    cluster.operate("session", "resume", first, "--accept-loss")
    demand(one.is_served(15), "`resume` did not reopen the session")
    cluster.stations.vouch_for_disks(second)
    demand(other.is_served(15), "`add-stations` did not reopen the session")

"""A headset that confirms as it should is behind a proxy that answers pings. It walks out of radio cover, an output is made, and
the session is closed. docs/sessions.md: "A silent client is waited for during 2 s of service", so the close must end (T910)."""

import time

from harness import Cluster, apps, case, demand, need, wait, wait_for
from harness.clients import Client
from proxys_pongs_end_a_close_early import start_proxy


def walk_away(answers_pings):
    cluster = Cluster()
    session, sender = cluster.serve("job", apps.probe())
    headset = Client(1, cluster.token(session, 1), start_proxy(cluster, answers_pings, answers_close=False))
    headset.must_be_answered(b"hello")
    with headset.lock:
        headset.is_away = True
    sender.must_be_served(apps.broadcast(1, 10))
    return cluster, session, headset


def stay_away(answers_pings):
    cluster, session, _ = walk_away(answers_pings)
    closed = cluster.attempt("session", "close", session, "--wait", "25s")
    demand(closed.status == 0, f"the close does not end: {closed.text}")


def return_at_the_other_station(answers_pings):
    cluster, session, headset = walk_away(answers_pings)
    cluster.operate_in_background("session", "close", session)
    time.sleep(8)
    with headset.lock:
        headset.roam(cluster.address("farm/2"))
    headset.come_back()
    wait_for(lambda: headset.ending, "the headset to be told")
    need((headset.output_count, headset.ending) == (2, "closed"), f"the headset did not finish: {headset}")
    headset.leave()
    is_deleted = wait(lambda: not cluster.show(session).get("holders"), 25, 1)
    demand(is_deleted, f"every client has its outputs and has hung up, and the session is kept: {cluster.state(session)}")


@case("T1442", seconds=30)
def behind_a_proxy_that_answers_pings():
    stay_away(answers_pings=True)


@case("T1442", seconds=40)
def even_after_it_has_finished_at_the_other_station():
    return_at_the_other_station(answers_pings=True)


@case("T1442")
def control():
    stay_away(answers_pings=False)


@case("T1442", seconds=25)
def control_of_the_return():
    return_at_the_other_station(answers_pings=False)

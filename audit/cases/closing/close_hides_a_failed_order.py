"""A session is closed while its last order is open. The app gets the answer, and what it then sends reaches its client. If
that cannot be, the close says so, and keeps an order that has failed."""

import json
import threading

import ordinary_services
from harness import Cluster, case, demand, need, wait, wait_for
from ordinary_services import reply, statuses


def close_during_a_call(post, *flags):
    cluster, calls = Cluster(), []
    session, client = ordinary_services.serve(cluster, lambda _, body: (calls.append(body), post())[-1])
    client.send(b"the last order of the shift")
    wait_for(lambda: calls, "the call")
    close = cluster.operate_in_background("session", "close", session, "--wait", "60s", *flags)
    wait_for(lambda: cluster.state(session) != "serving", "the close to begin")
    return cluster, session, client, close


def open_call(seconds):
    is_due = threading.Event()
    cluster, _, client, close = close_during_a_call(lambda: (is_due.wait(), reply(500))[-1])
    threading.Timer(seconds, is_due.set).start()
    demand(close.wait() == 0, f"the close failed: {cluster.log('operator')}")
    wait(lambda: client.ending, 10)
    demand((statuses(client), client.ending) == ([500], "closed"), f"it got {statuses(client)}, and `{client.ending}`")


@case("O1812")
def that_is_answered_soon():
    open_call(1)


@case("O1812", seconds=20)
def that_takes_12_s():
    open_call(12)


def after_an_outage(status):
    """The service is down until the client has been told of the close."""
    answers = [reply(503)]
    cluster, session, client, close = close_during_a_call(lambda: answers[-1])
    wait_for(lambda: client.ending, "the client to be told")
    need(not statuses(client), "the app has had an answer")
    answers.append(reply(status))
    return cluster, session, close.wait(), cluster.log("operator")


@case("O1812", seconds=30)
def that_fails_after_an_outage():
    cluster, session, status, said = after_an_outage(500)
    demand(status == 1 and "effect 1 with status 500" in said, f"the close exited with {status}: {said}")
    saved = cluster.directory / "saved"
    closed = json.loads(cluster.operate("session", "close", session, "--save", saved, "--json"))
    demand(closed["untold_answers"]["first_rejected"] == [{"effect": 1, "status": 500}], f"the close said {closed}")
    cluster.operate("session", "restore", "again", "--from", saved)
    client = cluster.client("again")
    demand(wait(lambda: statuses(client) == [500], 10), f"the restored app got {statuses(client)}")


@case("O1812", seconds=20)
def that_succeeds_after_an_outage():
    _, _, status, said = after_an_outage(201)
    demand(status == 0 and "has not handled the answer to effect 1" in said, f"the close exited with {status}: {said}")

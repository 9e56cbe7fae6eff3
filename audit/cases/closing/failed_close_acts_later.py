"""A close that says "It has not begun to close", or that was cut short before it had, must have no effect later."""

import time

from harness import Cluster, apps, case, demand, need, say


def not_begun(is_asked):
    cluster = Cluster(has_network=True)
    session, client = cluster.serve("job", apps.probe())
    client.must_be_served()
    for host in cluster.hosts:
        cluster.part(host)
    if is_asked:
        told = cluster.attempt("session", "close", "job")
        say(told.status, told.text)
        need(told.status == 1, told.text)
    else:
        time.sleep(10)
    cluster.lose(0)
    is_served = client.is_served(10)
    demand(is_served or is_asked and "has not begun" not in told.text, f"it had `not begun to close`, and is now {cluster.state(session)}")


@case("O143")
def closes_after_saying_it_has_not_begun():
    not_begun(True)


@case("O143")
def control():
    not_begun(False)


@case("O143", seconds=10)
def second_command_allows_for_the_first():
    """The second finds no source to ask. Whether the first's close stands depends on who is elected next."""
    cluster = Cluster()
    _, client = cluster.serve("job", apps.probe())
    client.must_be_served()
    cluster.kill(*(host for host in cluster.hosts if host != client.source))
    cluster.attempt("session", "close", "job", "--wait", "4s")
    told = cluster.attempt("session", "close", "job", "--wait", "4s")
    need(told.status == 1, told.text)
    demand("may still close" in told.text or "earlier command" in told.text, f"it denies the first: {told.text}")


def discard(is_asked):
    cluster = Cluster(4)
    session, client = cluster.serve("job", apps.probe())
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    if is_asked:
        time.sleep(1)
        closing = cluster.operate_in_background("session", "close", "job", "--discard-unsaved")
        time.sleep(0.08)  # Between its first request and its second.
        closing.kill()
    if is_asked and not client.is_served(5):
        # The command had got as far as the close, so there is no later input to give up.
        return demand(client.ending == "closed", f"it neither serves nor has closed: {client}")
    client.must_be_served(*[b"after the interrupted command"] * 50)
    told = cluster.attempt("session", "close", "job")
    demand(told.status == 1, f"a plain close deleted 50 inputs that the save lacks: {told.text}")


@case("O144")
def interrupted_discard_outlives_its_command():
    discard(True)


@case("O144")
def discard_control():
    discard(False)

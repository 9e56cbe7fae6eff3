"""A crew whose work an operator has given up must never serve again, nor hide the crew that carried on.

Hosts 0 to 2 are backed up, and the session moves to hosts 3 to 5, which go through power cuts and then go down for long.
Hosts 0 to 2 come back from their backups, an operator resumes with `--accept-loss`, and 30 notes are acknowledged.
Later hosts 3 to 5 return with their own disks, as hosts 0 to 2 restart.
"""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, say, sky_of, wait
from harness.histories import FIRST, back_up, carry_on_from_the_backups, cut_the_power, resume, send_away

LATER = (3, 4, 5)


def check(last_cut):
    cluster = Cluster(6, start=False)
    session, first = back_up(cluster)
    second = cluster.client(session, 1)
    second.must_be_answered(apps.note("given up"))
    cluster.start(*LATER)
    for host in FIRST:
        cluster.operate("host", "drain", host)
    for how in ("plain", "plain", last_cut):
        cut_the_power(cluster, session, second, LATER, how)
    send_away(second)
    carry_on_from_the_backups(cluster, session, first)
    send_away(first)

    cluster.kill(*FIRST)
    cluster.start(*cluster.hosts)
    second.come_back()
    is_served = second.is_served(20, apps.read_note(2))
    say(cluster.attempt("session", "show", session, "--handovers", 0).output)
    demand(not is_served, "the session carried on without 30 acknowledged notes")
    second.leave()
    first.come_back()
    return cluster, session, first


def must_have_the_notes(client):
    answer = client.answer_to(30, apps.read_note(31))
    demand(answer and apps.note_text(answer) == "after the loss", f"the crew that carried on does not serve: {client}")


@case("R59", seconds=70)
def after_an_operator_did_without_a_client():
    must_have_the_notes(check("a client is lost")[2])


@case("R59", seconds=80)
def after_an_operator_did_without_a_host():
    must_have_the_notes(check("a host stays down")[2])


@case("R59", seconds=60)
def control():
    must_have_the_notes(check("plain")[2])


@case("R76", seconds=50)
def that_was_only_cut_off():
    """All hosts set together, so neither crew has cause to invite the other's hosts and hear from them."""
    sky = sky_of([(-10, 100_000)] * 6)
    cluster = Cluster(6, sky, start=False, has_network=True)
    session, first = back_up(cluster)
    second = cluster.client(session, 1)
    second.must_be_answered(apps.note("given up"))
    cluster.start(*LATER)
    for host in FIRST:
        cluster.operate("host", "drain", host)
    for _ in range(3):
        cut_the_power(cluster, session, second, LATER)
    cluster.wait_until_whole(session)
    send_away(second)
    near, far = [OPERATOR, *(FIRST_HOST + host for host in FIRST)], [FIRST_HOST + host for host in LATER]
    links = [link for one in near for other in far for link in ((one, other), (other, one))]
    cluster.network.impose(links, loss=1)
    carry_on_from_the_backups(cluster, session, first, running=LATER)
    # Long enough for the questions of the recovery's census to be dropped.
    time.sleep(8)

    cluster.network.impose(links, loss=0)
    has_stopped = lambda: not any(cluster.metric(host, "statite_sessions{role=\"source\"") for host in LATER)
    demand(wait(has_stopped, 30, 0.5), "both crews have a source")
    first.reconnect()
    must_have_the_notes(first)

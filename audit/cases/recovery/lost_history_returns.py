"""Once an operator has accepted a loss, a host that still holds the lost history must do the session no harm.

Hosts 0 to 2 are backed up, and host 3 then replaces host 0. Power cuts raise that crew's term. Hosts 0 to 2 come back from their
backups while host 3 is down, and an operator resumes with `--accept-loss`. Later host 3 returns.
"""

import json
import shutil

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.histories import FIRST, back_up, carry_on_from_the_backups, cut_the_power, send_away


def after_an_accepted_loss(last_cut="plain"):
    cluster = Cluster(4, start=False)
    session, client = back_up(cluster)
    writer = cluster.client(session, 1)
    writer.must_be_answered(apps.note("given up"))
    cluster.start(3)
    cluster.operate("host", "drain", 0)
    for how in ["plain"] * 4 + [last_cut]:
        cut_the_power(cluster, session, writer, (1, 2, 3), how)
    send_away(writer)
    carry_on_from_the_backups(cluster, session, client)
    return cluster, session, client


def must_outlast_power_cuts(last_cut):
    cluster, _, client = after_an_accepted_loss(last_cut)
    cluster.kill(*FIRST)
    cluster.start(*cluster.hosts)
    demand(client.is_served(30), f"a plain power cut stops the session: {client}")
    cluster.restart(*cluster.hosts)
    demand(client.is_served(30), f"a plain power cut stops the session: {client}")


@case("R60", seconds=45)
def in_a_power_cut():
    must_outlast_power_cuts("plain")


@case("R60", seconds=45)
def that_was_resumed_too():
    must_outlast_power_cuts("a client is lost")


@case("R60", seconds=35)
def and_is_saved():
    """Host 3 cannot hear of a running crew, so it keeps its log."""
    cluster, session, client = after_an_accepted_loss()
    send_away(client)
    cluster.kill(*FIRST)
    cluster.start(0, 3)
    wait_for(lambda: len(cluster.show(session).get("holders", [])) == 2, "both to show their logs", 0.3)
    cluster.operate("session", "save", session, "--out", cluster.directory / "save")
    cluster.start(1, 2)
    wait_for(lambda: cluster.attempt("session", "close", session, "--force").status == 0, "the close", 0.5)
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", cluster.directory / "save", "--json"))["id"]
    answer = cluster.client(restored, 5).must_be_answered(apps.read_note(2))
    demand(apps.note_text(answer) == "after the loss", f"the save has the history that was given up: {apps.note_text(answer)!r}")


@case("R60", seconds=35)
def and_is_needed():
    cluster, session, client = after_an_accepted_loss()
    lost = next(host for host in FIRST if host != client.source)
    cluster.kill(lost)
    cluster.start(3)
    votes = lambda: any(voter.startswith("3.") for voter in cluster.voters(client.source) or ())
    has_joined = lambda: cluster.state(session) == "serving" and votes() and 3 in cluster.with_a_base(session)
    demand(wait(lambda: client.is_served(5) and has_joined(), 40, 0.5), f"host 3 never joins, and the session is {cluster.state(session)}")


def on_a_voters_host(others_return):
    """Host 1 is in both crews. Its own disk is mounted again in a power cut."""
    cluster = Cluster(5, start=False)
    session, client = back_up(cluster)
    writer = cluster.client(session, 1)
    writer.must_be_answered(apps.note("given up"))
    crew = (1, 3, 4) if others_return else FIRST
    cluster.start(3, 4)
    for host in set(cluster.hosts) - set(crew):
        cluster.operate("host", "drain", host)
    for _ in range(5):
        cut_the_power(cluster, session, writer, crew)
    send_away(writer)
    cluster.kill(1)
    shutil.copytree(cluster.data(1), cluster.directory / "own")
    carry_on_from_the_backups(cluster, session, client)

    cluster.kill(*FIRST)
    cluster.empty(1)
    shutil.copytree(cluster.directory / "own", cluster.data(1))
    cluster.start(1, 3, 4)
    if others_return:
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the other crew to be re-formed", 0.3)
    cluster.start(0, 2)
    answer = client.answer_to(40, apps.read_note(31))
    demand(answer and apps.note_text(answer) == "after the loss", f"one old disk stops the session: {client}")


@case("R77", seconds=45)
def on_the_host_of_a_voter():
    on_a_voters_host(others_return=False)


@case("R77", seconds=45)
def and_is_recovered_there_first():
    on_a_voters_host(others_return=True)

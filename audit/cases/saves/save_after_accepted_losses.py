"""After an accepted loss, a save must not silently take a history that was given up, nor pass over the session's own base."""

import re
import shutil
import time

from harness import Cluster, apps, case, demand, say, wait_for
from harness.histories import send_away, wait_for_an_operator

NOTE = apps.note("x" * 4000)


def begin():
    cluster = Cluster(3, keys="file_pool_mib = 8", tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 2")
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*[NOTE] * 10)
    return cluster, session, client


def back_up(cluster):
    time.sleep(2)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)


def cut_the_power(cluster, session, client, times):
    for _ in range(times):
        cluster.restart(*cluster.hosts)
        client.must_be_answered(NOTE)
        cluster.wait_until_whole(session)


def accept_loss(cluster):
    wait_for(lambda: cluster.attempt("session", "resume", "job", "--accept-loss").status == 0, "the resumption", every=0.3)


def lose_a_client(cluster, session, client):
    """It does not return from a power cut, in which the stations lose their disks. No input is lost."""
    visitor = cluster.client(session, 2)
    visitor.must_be_answered(b"count")
    cluster.kill(*cluster.hosts)
    visitor.leave()
    cluster.stations.forget()
    cluster.start(*cluster.hosts)
    wait_for_an_operator(cluster, session)
    accept_loss(cluster)
    client.must_be_answered(NOTE)
    cluster.wait_until_whole(session)


def save(cluster):
    result = cluster.attempt("session", "save", "job", "--out", cluster.directory / "saved")
    say(result.text)
    return result


def count_saved_notes(cluster, stopped=(), directory="saved"):
    cluster.attempt("session", "close", "job", "--force")
    cluster.start(*stopped)
    wait_for(lambda: not cluster.sessions(), "its deletion", every=0.3)
    cluster.operate("session", "restore", "again", "--from", cluster.directory / directory)
    return apps.note_count(cluster.client("again").must_be_answered(b"count"))


def accept_a_loss_in_each_history(cuts_before, cuts_after):
    """Each power cut raises the term of its history."""
    cluster, session, client = begin()
    data, given_up = cluster.directory / "data", cluster.directory / "given-up"
    send_away(client)
    back_up(cluster)
    client.come_back()
    cut_the_power(cluster, session, client, cuts_before)
    lose_a_client(cluster, session, client)
    time.sleep(2)
    client.leave()
    cluster.kill(*cluster.hosts)
    data.rename(given_up)
    shutil.copytree(cluster.directory / "backup", data)
    cluster.start(*cluster.hosts)
    accept_loss(cluster)
    visitor = cluster.client(session, 1)
    visitor.must_be_answered(*[apps.note("new")] * 50)
    cluster.wait_until_whole(session)
    time.sleep(4)
    cut_the_power(cluster, session, visitor, cuts_after)
    served = apps.note_count(visitor.must_be_answered(b"count"))
    time.sleep(2)
    visitor.leave()
    cluster.kill(*cluster.hosts)
    cluster.empty(0)
    shutil.copytree(given_up / "0", cluster.data(0))
    cluster.start(0, 1)
    if "different histories" in save(cluster).text:
        cluster.kill(0)
        save(cluster)
        cluster.start(0)
    count = count_saved_notes(cluster, stopped=[2])
    demand(count == served, f"it had {served} notes, and the save has {count}")


@case("O112", seconds=40)
def the_later_history_has_the_higher_term():
    accept_a_loss_in_each_history(2, 8)


@case("O112", seconds=30)
def the_later_history_has_the_lower_term():
    accept_a_loss_in_each_history(4, 0)


def put_back_the_logs(raise_term):
    cluster, session, client = begin()
    lose_a_client(cluster, session, client)
    back_up(cluster)
    raise_term(cluster, session, client)
    for _ in range(10):
        client.must_be_answered(*[NOTE] * 100)
        time.sleep(0.05)
    time.sleep(2)
    client.leave()
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        shutil.rmtree(cluster.data(host) / "log")
        shutil.copytree(cluster.directory / f"backup/{host}/log", cluster.data(host) / "log")
    cluster.start(*cluster.hosts)
    time.sleep(4)
    return cluster


def demand_the_notes(count):
    demand(count > 500, f"it had over 1,000 notes, and the save has {count}")


@case("O99", seconds=20)
def own_base_after_a_handover():
    cluster = put_back_the_logs(lambda cluster, _, client: cluster.operate("session", "move", "job", "--to", (client.source + 1) % 3))
    save(cluster)
    demand_the_notes(count_saved_notes(cluster))


@case("O99", seconds=20)
def own_base_after_a_power_cut():
    """Nothing tells this base from one of a history that was given up, so the operator follows the save's advice."""
    cluster = put_back_the_logs(lambda *all_three: cut_the_power(*all_three, times=1))
    close = cluster.attempt("session", "close", "job", "--force")
    demand(close.status == 2 and "--discard-unsaved" in close.text, f"a close deleted the base, which no save had: {close.text}")
    other = re.search(r"saved/base-[0-9-]+", save(cluster).text)
    demand_the_notes(count_saved_notes(cluster, directory=other[0] if other else "saved"))
    if other:
        # Refused or not, a restore of the save itself must not pass over the base in silence.
        told = cluster.attempt("session", "restore", "older", "--from", cluster.directory / "saved").text
        demand(other[0] in told, f"the restore did not name the base: {told}")

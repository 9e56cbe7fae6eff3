"""A whole base that no log leads to may be the newest state that is left. `session save` must take it."""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for

NOTE = apps.note("x" * 4000)


def check(early, directories, hosts=(0, 1, 2), lost=()):
    cluster = Cluster(3, keys="file_pool_mib = 8", tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 2")
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*[NOTE] * early)
    time.sleep(2)
    cluster.freeze(*hosts)
    for host in hosts:
        shutil.copytree(cluster.data(host), cluster.directory / f"backup-{host}")
    cluster.thaw(*hosts)
    for _ in range(20):
        client.must_be_answered(*[NOTE] * 100)
        time.sleep(0.05)
    time.sleep(2)
    say({host: member["base"] for host, member in cluster.members(session).items()})
    cluster.kill(*cluster.hosts)
    cluster.empty(*lost)
    for host in hosts:
        for name in directories:
            shutil.rmtree(cluster.data(host) / name)
            shutil.copytree(cluster.directory / f"backup-{host}" / name, cluster.data(host) / name)
    cluster.start(*cluster.hosts)
    time.sleep(12)

    def run(*words):
        result = cluster.attempt("session", *words)
        say("$", *words[:2], "->", result.status, result.text[-700:])
        return result

    saved = cluster.directory / "saved"
    names = lambda: {path for host in cluster.hosts for path in (cluster.data(host) / "bases").glob("*.base")}
    show, before = run("show", "job", "--handovers", 0), names()
    say(sorted(path.name[32:] for path in before))
    save = run("save", "job", "--out", saved)
    close = run("close", "job", "--force")
    wait(lambda: not names() & before, 20)
    gone = len(before - names())
    demand(save.status != 2, f"it cannot be saved, though hosts had whole bases, and the forced close deleted {gone} of them: {save.text}")
    run("restore", "job", "--from", saved)
    count = apps.note_count(cluster.client("job").must_be_answered(b"count"))
    if directories == ["log"]:
        is_named = "left out" in save.text + close.text
        demand(count > early + 1000 or is_named or not gone, f"save and close exited with {save.status} and {close.status}; the save has {count} of {early + 2000} notes, and the close deleted {gone} bases with nearly all, which no command named")
        demand(count > early, f"the save has only the {count} notes of the old logs")


@case("O99", seconds=40)
def logs_from_before_the_first_base():
    check(10, ["log"])


@case("O99", seconds=40)
def logs_from_after_an_earlier_base():
    check(1000, ["log"])


@case("O99", seconds=40)
def one_old_log_and_two_empty_disks():
    check(1000, ["log"], hosts=[0], lost=[1, 2])


@case("O99", seconds=40)
def control():
    check(1000, ["log", "bases"])


def after_an_accepted_loss(directories):
    """Power cuts raise the terms of the history that is given up above those of the one that is served afterwards."""
    cluster = Cluster(3, keys="file_pool_mib = 8", tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 2")
    data, backup, given_up, saved = (cluster.directory / name for name in ("data", "backup", "given-up", "saved"))
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*[NOTE] * 10)
    time.sleep(2)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(data, backup)
    cluster.thaw(*cluster.hosts)
    for _ in range(5):
        cluster.restart(*cluster.hosts)
        client.must_be_answered(NOTE)
        cluster.wait_until_whole(session)
    for _ in range(10):
        client.must_be_answered(*[NOTE] * 100)
        time.sleep(0.05)
    time.sleep(2)
    client.leave()
    cluster.kill(*cluster.hosts)
    data.rename(given_up)
    shutil.copytree(backup, data)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.attempt("session", "resume", "job", "--accept-loss").status == 0, "the resumption", every=0.3)
    visitor = cluster.client(session, 1)
    visitor.must_be_answered(*[apps.note("new")] * 7)
    served = apps.note_count(visitor.must_be_answered(b"count"))
    time.sleep(2)
    visitor.leave()
    cluster.kill(*cluster.hosts)
    for name in directories:
        shutil.rmtree(cluster.data(0) / name)
        shutil.copytree(given_up / "0" / name, cluster.data(0) / name)
    cluster.start(0, 1)
    say(cluster.attempt("session", "save", "job", "--out", saved))
    cluster.operate("session", "close", "job", "--force")
    cluster.start(2)
    wait_for(lambda: not cluster.sessions(), "its deletion", every=0.3)
    cluster.operate("session", "restore", "job", "--from", saved)
    count = apps.note_count(cluster.client("job").must_be_answered(b"count"))
    demand(count == served, f"it had {served} notes, and the save has {count}")


@case("O99", seconds=25)
def bases_of_a_history_that_was_given_up():
    after_an_accepted_loss(["bases"])


@case("O112", seconds=25)
def disk_of_a_history_that_was_given_up():
    after_an_accepted_loss(["bases", "log"])

"""A whole base that no log leads to may be the newest state that is left. `session save` must take it."""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait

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

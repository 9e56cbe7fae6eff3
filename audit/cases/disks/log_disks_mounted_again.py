"""Hosts that have served from bare mount points must not pass their old logs off as whole once the disks are back.

Each host in turn restarts without its log disk, and catches up, with an operator's help if it asks for that.
A note is acknowledged, and its writer leaves. After a
power cut the disks are mounted again, and a colleague who has been away comes back. No disk is ever lost.
"""

import shutil
import signal
import time

from harness import Cluster, apps, case, demand, machine, need


def start_without_the_log(cluster, host, dies_once):
    cluster.start(host, may_refuse=True)
    if cluster.is_running(host):
        return
    need("missing or new" in said(cluster, host), f"host {host} exited for another reason")
    # As its message says to do for a disk that is lost.
    next((cluster.data(host) / "bases").glob("*.owner")).unlink()
    if dies_once:
        cluster.environment["LD_PRELOAD"] = machine.library("dies_after_a_mark")
        cluster.launch(host)
        need(cluster.processes[host].wait(30) == -signal.SIGKILL, f"host {host} was not killed between its marks")
        del cluster.environment["LD_PRELOAD"]
        start_without_the_log(cluster, host, dies_once=False)
    else:
        cluster.start(host)


def said(cluster, host):
    """Without the breaks that a long error is given."""
    return " ".join(cluster.log(host).replace("│", "").split())


def check(is_mounted_again, dies_once=False):
    cluster = Cluster()
    session, colleague = cluster.serve("notes", apps.notes())
    writer = cluster.client(session, 1)
    for client in (writer, colleague):
        client.must_be_answered(b"hello")
    colleague.leave()
    logs = {host: (cluster.data(host) / "log", cluster.directory / f"log-disk-{host}") for host in cluster.hosts}
    for host, (mounted, unmounted) in logs.items():
        cluster.kill(host)
        mounted.rename(unmounted)
        start_without_the_log(cluster, host, dies_once)
        time.sleep(3)
        cluster.wait_until_whole(session)
    writer.must_be_answered(apps.note("a note that is acknowledged"))
    writer.leave()
    cluster.kill(*cluster.hosts)
    for mounted, unmounted in logs.values() if is_mounted_again else ():
        shutil.rmtree(mounted)
        unmounted.rename(mounted)
    cluster.start(*cluster.hosts, may_refuse=is_mounted_again)
    colleague.come_back()
    if not is_mounted_again:
        # It left too late for the log to say so, and a recovery waits for every client that was connected.
        writer.come_back()
    answer = colleague.answer_to(10, apps.note("a new note"))
    demand(answer or is_mounted_again, "the session did not come back")
    demand(not answer or apps.note_count(answer) == 2, "the session carried on without an acknowledged note")
    demand(answer or "not used together" in said(cluster, 0), "the session is not served, and the hosts do not say why")


@case("R27", seconds=45)
def on_every_host():
    check(is_mounted_again=True)


@case("R27", seconds=45)
def killed_between_the_marks():
    check(is_mounted_again=True, dies_once=True)


@case("R27", seconds=45)
def control():
    check(is_mounted_again=False)

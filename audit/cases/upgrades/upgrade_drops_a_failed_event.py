"""`resume` says that a failed timer or answer is tried again. That must hold for a session that `193c9407` suspended.

files/failed-events.tar.xz has what that release left on hosts and stations. From the project's root, it is written by:

    STATITE=<its binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m upgrade_drops_a_failed_event
"""

import shutil

from harness import Cluster, Service, case, demand, machine, need, releases, wait, wait_for
from resume_drops_the_failed_event import app

ARCHIVE = machine.FILES / "failed-events.tar.xz"


def suspend_and_stop():
    """Returns the disks of a cluster with two sessions, which have failed on a timer and on an answer."""
    cluster = Cluster()
    service, data = Service(cluster), cluster.directory / "data"
    for name, payload in ("timer", b"T"), ("answer", b"E"):
        _, client = cluster.serve(name, app(service, "unreachable"))
        client.must_be_served(payload)
        wait_for(lambda: client.refusal == "suspended", "the suspension")
        client.leave()
    cluster.kill(*cluster.processes)
    releases.keep_station_disks(cluster, data)
    (data / "service-ip").write_text(cluster.ground_ip)
    service.shutdown()
    service.socket.close()
    return data


def disks_of_193c9407():
    old = machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    return old


def mend_and_resume(disks, *names, restores=False):
    need(machine.has_namespace("net"), "the service needs the address that the bundles name")
    cluster = Cluster(start=False)
    cluster.ground_ip = (disks / "service-ip").read_text()
    mended = app(Service(cluster), "nop")
    releases.install(cluster, disks)
    cluster.start(*cluster.hosts, "t0")
    for name in names:
        wait_for(lambda: cluster.state(name) == "suspended", "the recovery", every=0.2)
        if restores:
            cluster.operate("session", "close", name, "--save", cluster.directory / name)
            cluster.operate("session", "restore", name, "--from", cluster.directory / name)
            client = cluster.client(name)
        else:
            client = cluster.client(name, is_away=True)
            client.resume_from(1, client.latest)
        cluster.operate("session", "upgrade", name, "--app", mended)
        resumed = cluster.attempt("session", "resume", name)
        demand(wait(lambda: client.output_count, 10), f"the event was dropped. `resume` said: {resumed.text}")


@case("O1270", seconds=20)
def a_timer():
    mend_and_resume(disks_of_193c9407(), "timer")


@case("O1270", seconds=20)
def an_answer():
    mend_and_resume(disks_of_193c9407(), "answer")


@case("O1427", seconds=30)
def an_answer_after_a_restore():
    mend_and_resume(disks_of_193c9407(), "answer", restores=True)


@case("O1270")
def control():
    mend_and_resume(suspend_and_stop(), "timer", "answer")


if __name__ == "__main__":
    with releases.recording():
        releases.pack(suspend_and_stop(), ARCHIVE)

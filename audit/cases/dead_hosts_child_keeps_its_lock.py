"""A host is killed just as it starts a compiler, and is started again at once. The child must not keep it from its disk.

A busy machine holds such a child up by itself. Here a signal does.
"""

import contextlib
import fcntl
import os
import signal
import threading
from pathlib import Path

from harness import Cluster, advisory, apps, case, demand, need, wait, wait_for

TRIES, HELD_UP_S = 40, 1
RACE = "the child must be caught within a moment"


def holds(pid, directory):
    with contextlib.suppress(OSError):
        return any(link.readlink() == directory for link in Path(f"/proc/{pid}/fd").iterdir())


def stop_a_child(cluster, before_exec):
    """A child of host 0 that is now stopped, on that side of its `exec`."""
    host, log = cluster.processes[0].pid, cluster.data(0).resolve() / "log"
    last_pid = os.open("/proc/sys/kernel/ns_last_pid", os.O_RDONLY)
    seen = int(os.pread(last_pid, 16, 0))
    for number in range(TRIES):
        creating = threading.Thread(target=create, args=(cluster, number), daemon=True)
        creating.start()
        while creating.is_alive():
            newest = int(os.pread(last_pid, 16, 0))
            for pid in range(seen + 1, newest + 1):
                with contextlib.suppress(OSError):
                    if int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]) != host:
                        continue
                    while not before_exec and holds(pid, log):
                        pass
                    os.kill(pid, signal.SIGSTOP)
                    while (state := Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]) in "RSD":
                        pass
                    if state == "T" and bool(holds(pid, log)) == before_exec:
                        return pid
                    os.kill(pid, signal.SIGCONT)
            seen = newest


def create(cluster, number):
    app = apps.from_text(f'(module (memory {number + 1}) (func (export "statite_input") (param i32 i32)))')
    cluster.attempt("session", "create", f"notes-{number}", "--app", app)


def restart(before_exec):
    cluster = Cluster()
    # At the lowest priority, the child is seen before it has got far.
    for thread in Path(f"/proc/{cluster.processes[0].pid}/task").iterdir():
        os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))
    need(child := stop_a_child(cluster, before_exec), "no child was caught")
    cluster.kill(0)
    # The child may have the dead host's sockets too, so listening shows nothing.
    cluster.launch(0)
    wait(lambda: not cluster.is_running(0), HELD_UP_S)
    with contextlib.suppress(ProcessLookupError):
        os.kill(child, signal.SIGCONT)
    must_start(cluster)


def must_start(cluster):
    wait_for(lambda: not cluster.is_running(0) or cluster.log(0).count(" started host=") == 2, "the host to start or give up")
    demand(cluster.is_running(0), f"the host does not start: {cluster.log(0)[-160:]}")


@case("H32")
@advisory(RACE)
def before_it_has_become_the_compiler():
    restart(True)


@case("H32")
@advisory(RACE)
def control():
    restart(False)


@case("H32")
def while_another_process_has_the_lock():
    cluster = Cluster()
    cluster.kill(0)
    directory = os.open(cluster.data(0) / "log", os.O_RDONLY)
    fcntl.flock(directory, fcntl.LOCK_EX)
    cluster.launch(0)
    wait(lambda: not cluster.is_running(0), HELD_UP_S)
    os.close(directory)
    must_start(cluster)

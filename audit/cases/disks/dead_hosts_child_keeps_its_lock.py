"""A host is killed just as it starts a compiler, and is started again at once. The child must not keep it from its disk.

A busy machine holds such a child up by itself. Here a pipe does.
"""

import fcntl
import os

from harness import Cluster, apps, case, demand, machine, need, wait, wait_for

HELD_UP_S = 1


def is_locked(path):
    directory = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(directory, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(directory)
    return False


def restart(before_exec):
    cluster = Cluster(start=False)
    sign, pipe = cluster.directory / "held", cluster.directory / "pipe"
    os.mkfifo(pipe)
    cluster.start(1, 2)
    cluster.environment = {"LD_PRELOAD": machine.library("held_child"), "HELD_SIGN": str(sign), "HELD_UNTIL": str(pipe)}
    cluster.environment |= {"HELD_BEFORE_EXEC": "1"} if before_exec else {}
    cluster.start(0)
    cluster.environment = {}
    cluster.operate_in_background("session", "create", "notes", "--app", apps.echo())
    wait_for(sign.exists, "a child of host 0")
    cluster.kill(0)
    need(is_locked(cluster.data(0) / "log") == before_exec, "the child is on the other side of its `exec`")
    # The child may have the dead host's sockets too, so listening shows nothing.
    cluster.launch(0)
    wait(lambda: not cluster.is_running(0), HELD_UP_S)
    os.open(pipe, os.O_RDWR)
    must_start(cluster)


def must_start(cluster):
    wait_for(lambda: not cluster.is_running(0) or cluster.log(0).count(" started host=") == 2, "the host to start or give up")
    demand(cluster.is_running(0), f"the host does not start: {cluster.log(0)[-160:]}")


@case("H32")
def before_it_has_become_the_compiler():
    restart(True)


@case("H32")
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

"""A process whose standard error is a full pipe must go on serving, and must still end when it panics or is stopped."""

import contextlib
import os
import signal

from harness import Cluster, apps, case, demand, machine, wait


def with_an_unread_log(name, **rest):
    """Returns the cluster and a client that is being served. Only then does the pipe fill."""
    cluster = Cluster(start=False, **rest)
    pipe = cluster.directory / "pipe"
    os.mkfifo(pipe)
    descriptor = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
    cluster.wrappers[name] = ["sh", "-c", f'exec "$@" >{pipe} 2>&1', "sh"]
    cluster.environment["LD_PRELOAD"] = machine.library("fails_to_tell_the_time")
    cluster.start(*cluster.hosts, *cluster.terminals)
    _, client = cluster.serve("turbine", apps.probe())
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    return cluster, client


@case("H28")
def a_host_panics():
    cluster, _ = with_an_unread_log(0)
    cluster.may_crash = True
    has_ended = lambda: cluster.signal(signal.SIGUSR1, 0) or not cluster.is_running(0)
    demand(wait(has_ended, 30), "the host lives on after a panic")


@case("H28", seconds=30)
def a_host_is_stopped():
    """Each SIGHUP is worth a line, and there are more of them than the host keeps."""
    cluster, client = with_an_unread_log(0, keys='drain_time = "1s"')
    wait(lambda: cluster.signal(signal.SIGHUP, 0), 15, every=0.001)
    demand(client.is_served(30) and cluster.page(0, "health")[0] == 200, "the host has stopped serving")
    cluster.signal(signal.SIGTERM, 0)
    demand(wait(lambda: not cluster.is_running(0), 30), "the host lives on after SIGTERM")
    demand(cluster.processes[0].returncode == 0, f"the host ended with {cluster.processes[0].returncode}")


@case("H28")
def a_terminal_has_a_line_to_log():
    cluster, client = with_an_unread_log("t0")
    client.leave()
    other = cluster.client("turbine", 1)
    demand(other.is_served(30), f"the terminal has stopped serving: {other}")

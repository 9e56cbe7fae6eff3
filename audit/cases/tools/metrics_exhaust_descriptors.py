"""Requests for /metrics must not use up the descriptors that a host needs for its log.

A stranger asks as fast as it can, with 40 connections open at a time. Hosts have 1,024 descriptors, as under systemd.
"""

import contextlib
import multiprocessing
import os
import socket
import struct
import time

from harness import Cluster, apps, case, demand

ATTACK_S = 30


def attack(address):
    kept_open = []
    while True:
        with contextlib.suppress(OSError):
            caller = socket.socket()
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            caller.settimeout(1)
            caller.connect(address)
            caller.send(b"GET /metrics HTTP/1.1\r\n\r\n")
            kept_open = [*kept_open[-39:], caller]


@case("S8", seconds=35, cores=6)
def of_every_host():
    cluster = Cluster(start=False)
    cluster.wrappers = dict.fromkeys(cluster.hosts, ["prlimit", "--nofile=1024:"])
    cluster.start(*cluster.hosts, "t0")
    _, client = cluster.serve("turbine", apps.probe())
    for host in cluster.hosts:
        multiprocessing.Process(target=attack, args=[cluster.metrics_address(host)]).start()

    most, deadline = 0, time.time() + ATTACK_S
    while time.time() < deadline:
        client.is_served(deadline - time.time(), *[b"z" * 60000] * 20)
        time.sleep(0.2)
        most = max(most, *(len(os.listdir(f"/proc/{cluster.processes[host].pid}/fd")) for host in cluster.hosts))
    stalled = [host for host in cluster.hosts if "cannot write the log" in cluster.log(host)]
    demand(
        most <= 500 and not stalled,
        f"a host had {most} descriptors open, and hosts {stalled} could not write their logs",
    )

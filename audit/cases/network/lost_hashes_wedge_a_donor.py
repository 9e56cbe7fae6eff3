"""A delta sync whose page hashes do not fit a connection's queue must still end, and its donor's memory be freed.

Three hosts run four large sessions, almost all of whose memory is untouched, and four tiny ones. Host 2 is frozen for
12 s, twice if need be, and on waking syncs the large sessions. Their hashes take 7.8 MiB each, and the queue holds 8 MiB.
The large sessions are then closed, three more hosts rise, and the first three set.
"""

import contextlib
import re
import time
from pathlib import Path

from harness import Cluster, advisory, apps, case, demand, machine, need, sky_of, sleep_until, wait_for

LARGE_MIB, RISE_S, SET_S, END_S = 4000, 72, 105, 120


def start(cluster, kind, pages):
    app = apps.spinner(pages, "memory_mib = 4096")
    sessions = [cluster.create(f"{kind}-{number}", app) for number in range(4)]
    clients = {session: cluster.client(session) for session in sessions}
    wait_for(lambda: all(client.served for client in clients.values()), "the sessions to start")
    return clients


def is_sending(cluster, host):
    threads = Path(f"/proc/{cluster.processes[host].pid}/task")
    with contextlib.suppress(OSError):
        return any("transfer-send" in name.read_text() for name in threads.glob("*/comm"))


def freeze_a_follower(cluster):
    for _ in range(2):
        cluster.freeze(2)
        time.sleep(12)
        cluster.thaw(2)
        time.sleep(16)
        if is_sending(cluster, 0) or is_sending(cluster, 1):
            return


@case("H11", seconds=120, cores=6, memory_gib=17)
@advisory("it is a race, and needs 12 GiB")
def four_at_once():
    cluster = Cluster(6, sky_of([(-10, SET_S)] * 3 + [(RISE_S, 100_000)] * 3))
    large, tiny = start(cluster, "large", LARGE_MIB * 16), start(cluster, "tiny", 1)
    for session, client in large.items():
        if client.source != 0:
            cluster.operate_in_background("session", "move", session, "--to", 0)
    wait_for(lambda: all(client.source == 0 for client in large.values()), "the large sessions to move to host 0")
    # They hold nothing, and were up only so that commands did not wait for them.
    cluster.kill(3, 4, 5)
    for client in large.values():
        client.stream(100, apps.steps(2e6))
    # So much log that the tiny sessions trim it, and a new member needs a base.
    for padding, seconds in ((50000, 4), (0, 1)):
        for client in tiny.values():
            client.stream(100, apps.steps(1) + bytes(padding))
        time.sleep(seconds)

    freeze_a_follower(cluster)
    sleep_until(cluster.epoch + RISE_S - 3)
    cluster.start(3, 4, 5)
    synced = {re.search(r"session=(\w+)", line)[1] for line in cluster.log(2).splitlines() if "DeltaSyncing" in line}
    need(len(synced) >= 2, "host 2 made fewer than two delta syncs")
    stuck = [session for session in synced if cluster.members(session).get(2, {"lag_ms": 0})["lag_ms"] is None]
    for session, client in large.items():
        client.stream(0)
        cluster.operate_in_background("session", "close", session)
    sleep_until(cluster.epoch + END_S)
    held = max(machine.memory_mib(cluster.processes[host]) for host in range(3))
    demand(
        not stuck or held <= LARGE_MIB,
        f"{len(stuck)} of {len(synced)} delta syncs never ended, and 45 s after the close their donor still holds {held} MiB",
    )

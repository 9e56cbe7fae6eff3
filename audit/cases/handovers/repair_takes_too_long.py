"""A crew that loses a disk must have three whole copies of 256 MiB again within 13 s, even on overloaded hosts."""

import os
import time

from harness import Cluster, apps, case, demand, need, say, wait

LIMIT_S = 13


def time_to_repair(cluster, sessions, host):
    began = time.time()
    cluster.restart(host, emptied=True)
    wait(lambda: all(len(cluster.with_a_base(session)) >= 3 for session in sessions), 90, every=0.3)
    say(f"host {host} was emptied, and every crew was whole {time.time() - began:.1f} s later")
    return time.time() - began


@case("R4", seconds=50, cores=6, memory_gib=12)
def overload():
    """Four sessions take turns of 0.5 s, on four hosts of one core each."""
    cluster, cores = Cluster(4, keys="file_pool_mib = 64", start=False), sorted(os.sched_getaffinity(0))
    # The last ones are the case's own.
    cluster.wrappers = {host: ["taskset", "-c", cores[(-1 - host) % len(cores)]] for host in cluster.hosts}
    cluster.start(*cluster.hosts, "t0")
    app = apps.noisy_spinner(256)
    clients = dict(cluster.serve(f"spin-{number}", app) for number in range(4))
    # A log from the first turn counts as a whole copy, and takes no time to send. Afterwards no host has one.
    for host in cluster.hosts:
        time_to_repair(cluster, clients, host)
    starts = [member["log_start"] for session in clients for member in cluster.members(session).values()]
    need(min(starts) > 0, f"the logs start at {starts}")
    speed = apps.steps_a_second(next(iter(clients.values())))
    for client in clients.values():
        client.send(*[apps.steps(speed / 2)] * 200)
    time.sleep(5)
    times = [round(time_to_repair(cluster, clients, host), 1) for host in (2, 1, 0)]
    demand(max(times) <= LIMIT_S, f"repairs took {times} s")
    return f"repairs took {times} s"

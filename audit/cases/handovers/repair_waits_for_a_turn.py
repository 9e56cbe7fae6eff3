"""A lost voter must be replaced without waiting for the app's turns.

One follower comes back at once with an empty disk, and 8 s later a second does. Other hosts are free to join meanwhile.
"""

import os
import time

from harness import Cluster, apps, case, demand, say

GAP_S = 8


def start(cluster, sessions, limits=""):
    """Returns each session's client, and how many steps a host takes in a second."""
    cluster.start(*cluster.hosts, "t0")
    app = apps.spinner(limits=limits)
    clients = dict(cluster.serve(f"spin-{number}", app) for number in range(sessions))
    speed = apps.steps_a_second(next(iter(clients.values())))
    time.sleep(3)
    return clients, speed


def empty_two_followers(cluster, clients):
    members = cluster.members(next(iter(clients)))
    first, second = [host for host, member in members.items() if member["role"] != "source"][:2]
    for host, rest_s in ((first, GAP_S), (second, 5)):
        say("members:", [sorted(cluster.members(session)) for session in clients], f"host {host} gets an empty disk")
        cluster.restart(host, emptied=True)
        time.sleep(rest_s)
    states = [cluster.state(session) for session in clients]
    demand("lost" not in states, f"two disks were emptied {GAP_S} s apart, and sessions are lost: {states}")


def check_one_turn(seconds):
    cluster = Cluster(6, keys="file_pool_mib = 64", start=False)
    clients, speed = start(cluster, 1, 'turn_time = "60s"')
    for client in clients.values():
        client.send(apps.steps(speed * seconds))
    time.sleep(0.3)
    empty_two_followers(cluster, clients)


@case("R4", seconds=25, cores=3)
def long_turn():
    """One turn of about 15 s, which the manifest allows. The source is never touched."""
    check_one_turn(15)


@case("R4", seconds=30, cores=4)
def overload():
    """Six sessions with the default limits take turns of 0.5 s, on four hosts of one core each."""
    cluster, cores = Cluster(4, keys="file_pool_mib = 64", start=False), sorted(os.sched_getaffinity(0))
    cluster.wrappers = {host: ["taskset", "-c", cores[(-1 - host) % len(cores)]] for host in cluster.hosts}
    clients, speed = start(cluster, 6)
    for client in clients.values():
        client.send(*[apps.steps(speed / 2)] * 40)
    time.sleep(5)
    empty_two_followers(cluster, clients)


@case("R4", seconds=25)
def control():
    check_one_turn(0.01)

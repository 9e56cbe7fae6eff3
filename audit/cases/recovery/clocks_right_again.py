"""A wrong time must not outlast the wrong clocks."""

import time

from harness import Witness, case, demand, mixed_cluster, moving_sky

WATCH_S = 84


@case("H12", seconds=65)
def ahead():
    """The followers' clocks jump two years ahead for 5 s, and each restarts meanwhile. The source's is right throughout."""
    cluster = mixed_cluster(steppable_clocks=True)
    load = Witness(cluster)
    time.sleep(3)
    followers = load.followers
    for host in followers:
        cluster.step_clock(host, 2 * 365 * 86400)
    # Hosts compare clocks when a connection opens.
    for host in followers:
        cluster.kill(host)
        cluster.start(host, may_refuse=True)
        time.sleep(2.5)
    for host in followers:
        cluster.step_clock(host, 0)
    time.sleep(30)

    # A client that has been told `bad_token` may connect again with a new one.
    for client in load.clients:
        token = cluster.token(load.session, client.number, "--site", "farm")
        with client.lock:
            client.reconnect()
            client.token, client.ending, client.due = token, None, time.time()
    time.sleep(15)
    demand(
        load.clients[0].is_served(5),
        f"45 s after every clock was right again, the session serves nobody: {load.clients[0]}",
    )


def check_boot(slow_by_s):
    cluster = mixed_cluster(6, moving_sky(6), steppable_clocks=True)
    load = Witness(cluster)
    time.sleep(3)
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        cluster.step_clock(host, -slow_by_s)
    cluster.start(*cluster.hosts)
    time.sleep(4)
    for host in cluster.hosts:
        cluster.step_clock(host, 0)

    time.sleep(10)
    began = time.time()
    time.sleep(WATCH_S)
    served_at = [event[0] for client in load.clients for event in client.record.of("acknowledged", since=began)]
    times = sorted([began, *served_at, time.time()])
    unserved = sum(later - earlier for earlier, later in zip(times, times[1:]) if later - earlier > 2)
    demand(
        unserved <= 10,
        f"with every clock right and every host up, there was no service for {unserved:.0f} s of {WATCH_S}",
    )


@case("H12", seconds=105)
def boot():
    """Every host restarts with its clock an hour slow, as after a power cut, and the clocks are set right 4 s later."""
    # The sky repeats every 42 s, and this is half a period out.
    check_boot(slow_by_s=86 * 42 + 21)


@case("H12", seconds=105)
def control():
    check_boot(slow_by_s=0)

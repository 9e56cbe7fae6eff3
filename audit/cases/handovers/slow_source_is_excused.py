"""A source that cannot keep up with its inputs must hand over, even if its load rose just after it took over.

Host 0 interprets, and hosts 1 and 2 compile. A session with 5 inputs a second is moved to host 0. Then its inputs rise to
a rate of which host 0 can run about half, and the others all.
"""

import time

from harness import Cluster, apps, case, demand, machine, need, wait, wait_for

RATE, LASTS_S = 100, 70


def move(cluster, client, host):
    if client.source != host:
        cluster.operate_in_background("session", "move", "spin", "--to", host)
    wait_for(lambda: client.source == host, f"the session to move to host {host}")


def steps_in_20_ms(cluster, client):
    """On host 0, from the processor time that it takes to replay 100 million."""
    used = lambda: [machine.processor_seconds(cluster.processes[host]) for host in (0, 1)]
    before = used()
    for _ in range(100):
        client.must_be_served(apps.steps(1e6))
        time.sleep(0.04)
    time.sleep(3)
    slow, fast = (now - then for now, then in zip(used(), before))
    need(slow > 2 * fast, f"host 0 is not slow enough: {slow:.2f} s against {fast:.2f} s")
    return 100e6 * 0.02 / (slow - fast)


def longest_wait(client, since):
    due = {number: due for _, _, _, number, _, _, due in client.record.of("offered", since=since)}
    waits, done = [], min(due) - 1
    for at, _, _, through, _ in [*client.record.of("acknowledged", since=since), (time.time(), 0, 0, max(due), 0)]:
        if through > done and done + 1 in due:
            waits.append(at - due[done + 1])
            done = through
    return max(waits)


def check(rises_after_s):
    cluster = Cluster(engines=["pulley", "cranelift", "cranelift"])
    _, client = cluster.serve("spin", apps.spinner())
    client.stream(5, apps.steps(1))
    move(cluster, client, 1)
    steps = steps_in_20_ms(cluster, client)
    time.sleep(5)
    move(cluster, client, 0)
    time.sleep(rises_after_s)

    began, earlier_moves = time.time(), cluster.log(0).count("why: TooSlow")
    client.stream(RATE, apps.steps(steps))
    wait(lambda: client.source != 0, LASTS_S)
    stayed = time.time() - began
    wait(lambda: client.offered - client.acknowledged < 10, 20)
    waited = longest_wait(client, began)
    # A source that leaves promptly keeps no input waiting for long.
    need(waited >= 0.2 or cluster.log(0).count("why: TooSlow") > earlier_moves, "host 0 kept up")
    demand(
        stayed <= 10 or waited <= 2,
        f"the session stayed on the slow host for {stayed:.0f} s, and an input waited {waited:.1f} s",
    )


@case("T3", seconds=95, cores=3)
def one_second_after_a_move():
    check(rises_after_s=1)


@case("T3", seconds=30, cores=3)
def control():
    check(rises_after_s=5)

"""A machine that cannot supply memory for a while must not get the app or its copy blamed.

The hosts' own limits allow the growth. The kernel refuses it, and then no longer does.
"""

import re
import resource
import time
from pathlib import Path

from harness import Cluster, apps, case, demand, wait, wait_for

GROWTH_MIB, LEFT_MIB = 192, 128
REFUSED = "the host could not finish the turn"


def serve():
    """An input of four bytes sets a timer, whose turn grows. Each input is answered with the number of pages."""
    text = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS} (memory 1)
     (func (export "statite_timer") (param i64) (drop (memory.grow (i32.const {16 * GROWTH_MIB}))))
     (func (export "statite_input") (param $client i32) (param $length i32)
      (if (i32.eq (local.get $length) (i32.const 4)) (then (drop (call $timer_set (i64.const 1) (call $clock)))))
      (i32.store (i32.const 0) (memory.size))
      (drop (call $send (local.get $client) (i32.const 0) (i32.const 4)))))"""
    cluster = Cluster(tables="[limits]\nmemory_mib = 1024")
    return cluster, *cluster.serve("s", apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 256"))


def limit(cluster, hosts, is_short):
    for host in hosts:
        pid = cluster.processes[host].pid
        used = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        most = used + (LEFT_MIB << 20) if is_short else resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_DATA, (most, resource.RLIM_INFINITY))


def check(is_every_host_short):
    cluster, session, client = serve()
    short = cluster.hosts if is_every_host_short else [cluster.show(session)["source"]]
    limit(cluster, short, is_short=True)
    client.send(b"grow")
    wait_for(lambda: sum(REFUSED in cluster.log(host) for host in short) >= min(2, len(short)), "the turn to be tried")
    limit(cluster, short, is_short=False)
    answer = client.answer_to(20, b"pages")
    demand(answer, f"there is memory again, and the session is {cluster.state(session)}")
    has_grown = lambda: int.from_bytes(client.must_be_answered(b"pages"), "little") == 1 + 16 * GROWTH_MIB
    demand(wait(has_grown, 30), "the timer's turn has not run exactly once")


@case("H42", seconds=20)
def in_a_timers_turn_on_two_hosts():
    check(is_every_host_short=True)


def short_for_good():
    cluster, session, client = serve()
    limit(cluster, cluster.hosts, is_short=True)
    client.must_be_served(b"grow")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension")
    return cluster, session, client


@case("H42", seconds=25)
def a_lasting_shortage_costs_few_attempts_and_stops_no_close():
    cluster, session, _ = short_for_good()
    time.sleep(15)
    attempts = sum(cluster.log(host).count("TurnFailed") for host in cluster.hosts)
    demand(2 < attempts <= 10, f"the turn was tried {attempts} times")
    closed = cluster.attempt("session", "close", session, "--save", cluster.directory / "saved")
    demand(closed.status == 0, closed.text)


@case("H42", seconds=10)
def an_operator_drops_an_event_that_never_fits():
    cluster, session, client = short_for_good()
    cluster.operate("session", "resume", session)
    demand(client.answer_to(30, b"pages") == (1).to_bytes(4, "little"), f"the session is {cluster.state(session)}")


@case("H42", seconds=5)
def control():
    check(is_every_host_short=False)


@case("H43", seconds=10)
def in_a_followers_replay():
    cluster, session, client = serve()
    follower = next(host for host in cluster.hosts if host != cluster.show(session)["source"])
    limit(cluster, [follower], is_short=True)
    client.send(b"grow")
    wait_for(lambda: REFUSED in cluster.log(follower), "the follower to replay the turn")
    demand("Diverged" not in cluster.log(follower), "a copy that only lacked memory is said to have diverged")
    limit(cluster, [follower], is_short=False)
    has_grown = lambda: cluster.metric(follower, "statite_state_bytes") >= GROWTH_MIB << 20
    demand(wait(has_grown, 60), "there is memory again, and the follower has no copy")

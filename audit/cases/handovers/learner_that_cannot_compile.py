"""A host that cannot compile the app must be passed over for a healthy one in range, as one that can get no base is.

It accepts invitations, takes the log, and gets every base that it asks for.
"""

from harness import Cluster, apps, case, demand, machine, say, sky_of, sleep_until, wait_for

SETS_AT_S = 40


def start(cluster, host, can_compile):
    if not can_compile:
        cluster.wrappers[host] = ["env", f"LD_PRELOAD={machine.library('compiler_is_killed')}"]
    cluster.start(host)


def serve(cluster):
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.stream(5, apps.note("a note"))
    return session, client


def drain_a_follower(can_compile):
    cluster = Cluster(5, start=False)
    session, client = serve(cluster)
    start(cluster, 3, can_compile)
    leaving = next(host for host in (0, 1, 2) if host != client.source)
    cluster.attempt("host", "drain", leaving, "--wait", "0s")
    wait_for(lambda: 3 in cluster.members(session), "host 3 to be invited", every=0.2)
    cluster.start(4)
    drained = cluster.attempt("host", "drain", leaving, "--wait", "60s")
    say(f"host 3 has fetched {cluster.log(3).count('Seeding')} bases, and its health is {cluster.page(3, 'health')}")
    demand(drained.status == 0, f"host 4 has been idle and in range for 60 s, and {drained.text}")


def hand_over(can_compile):
    windows = [(-10, SETS_AT_S)] * 3 + [(5, 400), (5, 300), (10, 250)]
    cluster = Cluster(6, sky_of(windows), start=False)
    session, client = serve(cluster)
    for host in (3, 4):
        start(cluster, host, can_compile)
    wait_for(lambda: {3, 4} <= set(cluster.members(session)), "both to be invited", every=0.2)
    cluster.start(5)
    sleep_until(cluster.epoch + SETS_AT_S + 3)
    demand(client.is_served(45), f"host 5 is idle and in range, and nothing was served for 45 s after the source set: {client}")


@case("H1594", seconds=70)
def in_a_drain():
    drain_a_follower(can_compile=False)


@case("H1594", seconds=90)
def in_a_handover():
    hand_over(can_compile=False)


@case("H1594")
def control():
    drain_a_follower(can_compile=True)


@case("H1594", seconds=45)
def control_of_the_handover():
    hand_over(can_compile=True)

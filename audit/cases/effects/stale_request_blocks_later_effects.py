"""A request's connection dies in silence, and its repeat is answered. Other sessions' silent calls then use up the host's
limit on open requests. The first session's next effect must not wait for the dead request to run out of time."""

import threading

from harness import Cluster, apps, case, demand, wait, wait_for
from ordinary_services import CALLER, reply, serve, statuses

FILES = 160
MOST_REQUESTS = FILES // 4


def next_effect(silent_callers):
    cluster, silent = Cluster(start=False), []
    cluster.wrappers = dict.fromkeys(cluster.hosts, ("prlimit", f"--nofile={FILES}"))
    cluster.start(*cluster.hosts, "t0")

    def post(headers, body):
        if body == b"never" or not silent:
            silent.append(body)
            threading.Event().wait()
        return reply(200)

    _, client = serve(cluster, post)
    client.must_be_served(b"first")
    wait_for(lambda: statuses(client) == [200], "the repeat's answer")
    app = apps.from_text(CALLER, f'service = "http://{cluster.ground_ip}:7200"')
    for number in range(silent_callers):
        session, other = cluster.serve(f"caller-{number}", app)
        cluster.operate("session", "move", session, "--to", client.source)
        other.must_be_served(b"never")
    if silent_callers:
        wait_for(lambda: len(silent) >= MOST_REQUESTS, "the limit to be reached")
    client.must_be_served(b"second")
    demand(wait(lambda: statuses(client) == [200, 200], 20), "the next effect was not sent")


@case("H1341", seconds=40)
def while_the_limit_is_reached():
    next_effect(silent_callers=14)


@case("H1341")
def control():
    next_effect(silent_callers=0)

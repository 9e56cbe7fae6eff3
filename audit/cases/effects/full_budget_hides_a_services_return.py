"""A service's machine hangs and is replaced, so the requests that were open stay silent. Sessions must find the new one.

A hard limit of 256 open files gives a host 64 requests, so that a short outage shows what a longer one does at 1,024.
"""

import threading
import time

from harness import Cluster, apps, case, demand, wait, wait_for
from ordinary_services import CALLER, reply, serve

SESSIONS = 32


def outage(open_files):
    cluster, is_back, silent = Cluster(start=False), threading.Event(), []
    cluster.wrappers = dict.fromkeys(cluster.hosts, ("prlimit", f"--nofile={open_files}"))
    cluster.start(*cluster.hosts, "t0")

    def post(headers, body):
        if not is_back.is_set():
            silent.append(headers["statite-session"])
            time.sleep(600)
        return reply(201)

    app = apps.from_text(CALLER, f'service = "http://{cluster.ground_ip}:7200"')
    first, client = serve(cluster, post)
    sessions = [cluster.create(f"s{number}", app) for number in range(1, SESSIONS)]
    clients = {first: client} | {session: cluster.client(session) for session in sessions}
    wait_for(lambda: all(it.served for it in clients.values()), "every session to be served")
    for session in sessions:
        if clients[session].source != client.source:
            cluster.operate("session", "move", session, "--to", client.source)
    for each in clients.values():
        each.send(b"order")
    wait_for(lambda: len(silent) >= 2 * SESSIONS, "every call's first repeat")
    is_back.set()
    waiting = lambda: sum(not it.output_count for it in clients.values())
    wait(lambda: not waiting(), 15)
    demand(not waiting(), f"15 s after the service came back, {waiting()} of {SESSIONS} sessions have not called it")


@case("H1261", seconds=40, cores=2)
def silent_requests_fill_the_budget():
    outage(256)


@case("H1261", seconds=30, cores=2)
def control():
    outage(1024)

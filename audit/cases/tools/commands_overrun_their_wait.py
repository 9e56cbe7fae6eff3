"""A command must end when its `--wait` is over, even if the hosts stop answering meanwhile."""

import json
import time

from harness import Cluster, Service, apps, case, demand, wait_for

WAIT_S, SLACK_S = 1, 1


def check(*command):
    cluster = Cluster()
    service = Service(cluster)
    _, client = cluster.serve("turbine", apps.probe(service.url))
    new = cluster.operate("deploy", apps.probe(), "--json")
    command = [json.loads(new)["app"] if word == "NEW" else word for word in command]
    service.available = False
    client.must_be_served(b"E")
    cluster.freeze(*(host for host in cluster.hosts if host != client.source))
    return run_in_time(cluster, "session", *command)


def run_in_time(cluster, *command):
    began = time.time()
    result = cluster.attempt(*command, "--wait", f"{WAIT_S}s")
    took = time.time() - began
    demand(took <= WAIT_S + SLACK_S, f"a wait of {WAIT_S} s took {took:.1f} s: {result.text}")
    return f"it took {took:.1f} s"


@case("H14")
def close():
    return check("close", "turbine")


@case("H14")
def move():
    return check("move", "turbine")


@case("H14")
def upgrade():
    return check("upgrade", "turbine", "--app", "NEW")


@case("H24")
def resume():
    cluster = Cluster()
    session, client = cluster.serve("turbine", apps.probe())
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.freeze(*(host for host in cluster.hosts if host != client.source))
    return run_in_time(cluster, "session", "resume", "turbine")


@case("H24")
def drain_beside_frozen_hosts():
    cluster = Cluster()
    _, client = cluster.serve("turbine", apps.probe())
    cluster.freeze(*(host for host in cluster.hosts if host != client.source))
    return run_in_time(cluster, "host", "drain", client.source)


@case("H24")
def drain_of_a_host_that_freezes():
    cluster = Cluster()
    cluster.serve("turbine", apps.probe())
    began, draining = time.time(), cluster.operate_in_background("host", "drain", 0, "--wait", "3s")
    time.sleep(2.5)
    cluster.freeze(0)
    demand(draining.wait() != 0, "it has nowhere to send its session")
    took = time.time() - began
    demand(took <= 3 + SLACK_S, f"a wait of 3 s took {took:.1f} s")

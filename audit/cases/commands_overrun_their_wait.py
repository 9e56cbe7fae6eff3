"""A command must end when its `--wait` is over, even if the hosts stop answering meanwhile."""

import json
import time

from harness import Cluster, Service, apps, case, demand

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
    began = time.time()
    result = cluster.attempt("session", *command, "--wait", f"{WAIT_S}s")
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

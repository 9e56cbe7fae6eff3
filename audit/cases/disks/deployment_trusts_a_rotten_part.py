"""An app with large assets is deployed, and the same parts then rot on all three hosts. The operator deploys it again.

If that says that the app is ready to run, a new session of it must be served.
"""

import os
import struct

from harness import Cluster, case, demand, need, say
from large_assets import damage, files, reader


def deploy_again(harm):
    cluster, model = Cluster(), os.urandom(12 << 20)
    app = reader(model)
    cluster.operate("deploy", app, "--wait", "90s")
    for host in cluster.hosts:
        harm(next(path for path in files(cluster, host) if path.stat().st_size > 1 << 20))
    said = cluster.operate("deploy", app, "--wait", "90s")
    need("ready to run" in said, said)
    session = cluster.create("s", app)
    client = cluster.client(session)
    answer = client.answer_to(20, struct.pack("<I", 0))
    say(cluster.attempt("session", "show", session, "--handovers", 0).text)
    demand(answer == model[:64], f"the app was called ready to run, and its session stays {cluster.state(session)}: {client}")


@case("O2906", seconds=25)
def on_every_host():
    deploy_again(damage)


@case("O2906")
def control():
    deploy_again(lambda part: part.unlink())

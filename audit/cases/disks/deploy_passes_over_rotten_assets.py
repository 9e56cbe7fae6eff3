"""A part of a running app's large assets has rotted on a host's disk. `statite deploy` offers the files again, so that host
must read the part at once, and replace it."""

import os

from harness import Cluster, case, demand, need, wait
from large_assets import damage, files, must_read, reader


def deploy_again(is_running):
    # Hosts read a part every 5 s by themselves, in the order of their hashes, so they reach the last after two minutes.
    cluster, model = Cluster(), os.urandom(96 << 20)
    app = reader(model)
    cluster.operate("deploy", app, "--wait", "60s")
    if is_running:
        must_read(cluster.serve("job", app)[1], model, "at first")
    else:
        cluster.restart(*cluster.hosts)
    part = [path for path in files(cluster, 0) if path.stat().st_size > 4 << 20][-1]
    sound = part.read_bytes()
    damage(part)
    deployed = cluster.attempt("deploy", app, "--wait", "60s")
    need(deployed.status == 0, deployed.text)
    demand(wait(lambda: part.read_bytes() == sound, 12, 0.2), f"the part is still damaged, after: {deployed.text}")


@case("O3342", seconds=25, memory_gib=2)
def while_the_app_runs():
    deploy_again(is_running=True)


@case("O3342", memory_gib=2)
def control():
    deploy_again(is_running=False)

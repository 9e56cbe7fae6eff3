"""A restore must start its session although that lands on a host which was silent when the command began."""

import time

from harness import Cluster, apps, case, demand, say


def check(returns_meanwhile):
    cluster = Cluster(4, start=False)
    cluster.start(1, 2, 3, "t0")
    cluster.serve("job", apps.notes(60))
    for attempt in range(8):
        saved = cluster.directory / f"saved-{attempt}"
        cluster.operate("session", "close", "job", "--save", saved)
        restore = cluster.operate_in_background("session", "restore", "job", "--from", saved)
        if returns_meanwhile:
            time.sleep(2.3)
        else:
            restore.wait()
        cluster.start(0)
        say(restore.wait(), cluster.state("job"), cluster.show("job")["source"])
        demand(restore.returncode == 0, f"with every host up: {cluster.log('operator').splitlines()[-3:]}")
        cluster.operate("host", "drain", 0)
        cluster.kill(0)


@case("O69", seconds=60)
def meanwhile():
    check(True)


@case("O69", seconds=60)
def control():
    check(False)

"""A headset that the recovered log does not know can dispute it, although it has had to connect again.

Only its seal shows that the session ever served it.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, wait, wait_for
from harness.headset import Headset, Radio


@case("R96", seconds=30)
def at_another_terminal():
    cluster = Cluster(terminals=2)
    session = cluster.create("s", apps.echo())
    cluster.wait_until_whole(session)
    cluster.client(session, 0, terminal="t1").must_be_answered(b"known to the backup")
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)

    headset = Headset(radio := Radio(cluster), cluster.token(session, 1))
    headset.send("the bolt is cracked")
    wait_for(lambda: headset.outputs, "the answer")
    cluster.kill(*cluster.hosts)
    radio.terminal = cluster.address("t1")
    cluster.kill("t0")
    wait_for(lambda: headset.departures and headset.refusals, "the headset to be waiting")
    time.sleep(1)
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(cluster.directory / "backup", cluster.directory / "data")
    cluster.start(*cluster.hosts)

    wait(lambda: cluster.state(session) in ("serving", "disputed"), 40, every=0.2)
    shown = cluster.show(session)
    is_heard = shown["state"] == "disputed" and "client 1" in shown["waits_for"]
    demand(is_heard, f"the session is {shown['state']}, and the headset has {headset}")

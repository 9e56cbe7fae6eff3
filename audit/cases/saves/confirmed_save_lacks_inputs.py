"""A save that is marked as confirmed must have every input that was acknowledged before the command began.

A source is parted from its crew, and freezes. Its successor acknowledges 100 inputs. The old source wakes as an
operator, who can reach only it, saves the session.
"""

import json
import signal
import threading
import time

from harness import Cluster, apps, case, demand, machine, wait_for


@case("O4")
def from_a_deposed_source():
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("turbine", apps.probe())
    client.must_be_served(*[b"note"] * 10)
    time.sleep(1)
    deposed = client.source
    cluster.part(deposed)
    cluster.freeze(deposed)
    wait_for(lambda: client.source != deposed, "a successor")
    client.must_be_served(*[b"note"] * 100)
    time.sleep(2)
    client.leave()

    cluster.freeze(*(host for host in cluster.hosts if host != deposed))
    threading.Timer(0.2, cluster.thaw, [deposed]).start()
    command = "session", "save", "turbine", "--out", cluster.directory / "saved", "--json"
    save = cluster.attempt(*command)
    if "reaches no host" in save.text:
        cluster.signal(signal.SIGHUP, deposed)
        save = cluster.attempt(*command)
    if save.status:
        return f"the save failed: {save.text}"
    # Two of the turns are the start and the client's joining.
    inputs = json.loads(machine.run("replay", cluster.directory / "saved", "--json"))["turns"] - 2
    demand(
        inputs >= client.acknowledged or not json.loads(save.output)["confirmed"],
        f"the save is marked as confirmed, and has {inputs} of {client.acknowledged} acknowledged inputs",
    )

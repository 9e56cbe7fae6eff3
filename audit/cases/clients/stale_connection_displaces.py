"""A headset's newest connection must not be displaced by its own dead one.

The hosts are out of reach for a moment. Meanwhile the headset opens at one terminal, its link to that fades, and it
opens at another. When the hosts are back, the two connections race. In every second try the first terminal is also
stalled for 0.3 s, which decides the race.
"""

import time

from harness import Cluster, apps, case, demand, wait

TRIES = 8


def ending_after_roaming(cluster, client, stalled):
    client.must_be_served(*[b"note"] * 20)
    time.sleep(0.5)
    cluster.freeze(*cluster.hosts)
    client.reconnect()
    time.sleep(0.7)
    with client.lock:
        client.roam(cluster.address("t1"))
    time.sleep(0.7)
    cluster.freeze(*stalled)
    cluster.thaw(*cluster.hosts)
    if stalled:
        time.sleep(0.3)
        cluster.thaw(*stalled)
        time.sleep(0.7)

    client.send(b"note")
    wait(lambda: client.ending, 3)
    client.leave()
    for connection in filter(None, client.abandoned):
        connection.socket.close()
    return client.ending


@case("O16", seconds=40)
def after_roaming():
    cluster, app, endings = Cluster(terminals=2), apps.probe(), []
    for number in range(TRIES):
        _, client = cluster.serve(f"turbine-{number}", app)
        endings.append(ending_after_roaming(cluster, client, stalled=["t0"] * (number % 2)))
    displaced = endings.count("displaced")
    demand(not displaced, f"the only live connection was refused for good as displaced in {displaced} of {TRIES} tries")

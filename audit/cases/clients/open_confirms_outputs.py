"""A client must be able to resume from its last confirmation, whatever it has opened with since.

It has confirmed and saved output 10, and has 20 in memory. It reconnects with those 20, and later restarts from its save.
"""

import time

from harness import Cluster, apps, case, demand, wait_for


def check(reconnects):
    cluster = Cluster()
    _, client = cluster.serve("turbine", apps.probe())
    client.send(*[b"note"] * 10)
    wait_for(lambda: client.confirmed[0] == 10, "ten outputs to be confirmed")
    with client.lock:
        saved, client.confirm_at = client.confirmed, float("inf")
    client.must_be_answered(*[b"note"] * 10)

    # The audit's client opens with what it calls `confirmed`.
    if reconnects:
        with client.lock:
            client.confirmed = client.latest
            client.reconnect()
        client.must_be_served(b"note")
        time.sleep(1)
    with client.lock:
        client.confirmed = saved
        client.reconnect()
    client.is_served(5)
    demand(not client.ending, f"resuming from the last confirmation, output 10, got {client.ending}")


@case("O18")
def after_reconnecting():
    check(reconnects=True)


@case("O18")
def control():
    check(reconnects=False)

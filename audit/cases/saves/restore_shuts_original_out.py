"""A restored copy must not make the service reject its original for ever.

The copy sends an effect that the original owed. It is then closed, and the original, which owes more, is resumed.
"""

import time

from harness import Cluster, Service, apps, case, demand, say, wait, wait_for


@case("O6", seconds=30)
def original_is_resumed():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    original, client = cluster.serve("turbine", apps.probe(service.url, "suspend_after_failures = 1"))
    client.send(*[b"E"] * 3)
    wait_for(lambda: len(apps.answered_effects(client)) == 3, "the first effects' answers")
    service.available = False
    client.must_be_served(b"E")
    cluster.operate("session", "save", "turbine", "--out", saved)
    client.must_be_served(*[b"E"] * 6, b"T")
    wait_for(lambda: client.refusal == "suspended", "the trap to suspend the session")

    say(cluster.operate("session", "restore", "rescue", "--from", saved))
    service.available = True
    time.sleep(4)
    say(cluster.operate("session", "close", "rescue"))
    say(cluster.operate("session", "resume", "turbine"))
    client.must_be_served(*[b"E"] * 5)
    demand(
        wait(lambda: service.applied(original) == 15, 20),
        f"the service has applied {service.applied(original)} of the 15 effects of acknowledged inputs, and rejected "
        f"{service.stale_calls} calls as stale",
    )

"""A source runs for 20 ms in every 300, which is enough to keep its lease. It must give way before its client is refused."""

import time

from harness import Cluster, apps, case, demand, say
from steady_turns_of_70_ms_are_never_hot import APP


@case("T21", cores=3)
def for_six_seconds():
    cluster = Cluster(3)
    _, client = cluster.serve("turbine", apps.from_text(APP))
    client.stream(100, apps.steps(apps.steps_a_second(client) / 1000))
    time.sleep(2)
    source, began = client.source, time.time()
    for _ in range(20):
        cluster.freeze(source)
        time.sleep(0.28)
        cluster.thaw(source)
        time.sleep(0.02)
    moves = [round(at - began, 2) for at, *_, host in client.record.of("moved", since=began) if host != source]
    say(f"it moved after {moves} s")
    demand(moves and moves[0] < 2, f"the limping source kept the session, which moved after {moves} s")
    demand(not client.refusals(began), f"the client was refused: {client}")

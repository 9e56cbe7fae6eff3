"""A station dies, and then one source after another is frozen just until it has been replaced. Each wakes while its short
lease has only just ended, with inputs that it has run and messages that it holds."""

import time

from harness import Cluster, apps, case, demand, say, wait


@case("failover", cores=1)
def every_input_is_answered_once() -> None:
    cluster = Cluster(3)
    session, client = cluster.serve("turbine", apps.echo())
    client.stream(200)
    cluster.stations.kill("farm/2")
    for _ in range(4):
        # A new source asks for a short timeout after its first second.
        time.sleep(1.5)
        cluster.wait_until_whole(session)
        source, began = client.source, time.time()
        cluster.freeze(source)
        demand(wait(lambda source=source: client.source != source, 10, 0.002), f"h{source} was not replaced: {client}")
        cluster.thaw(source)
        say(f"h{source} was replaced after {time.time() - began:.2f} s")
    client.stream(0)
    demand(client.answer_to(10, b"last"), f"not every input has one answer: {client}")
    demand(not client.refusals(), f"the client was refused: {client}")

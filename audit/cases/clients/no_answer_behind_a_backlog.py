"""Within 2 s of a fault, a new input must be served or the client refused, even behind a backlog.

The app needs 40% of a core. Every host is frozen for 15 s, and the source is killed 0.5 s after the session has reopened.
"""

import time

from harness import Cluster, apps, case, demand, wait, wait_for


def first_answer(client, fault_at):
    """When an input that was offered after the fault was acknowledged, or the client was refused."""
    new = [number for _, _, _, number, _, _, due in client.record.of("offered") if due > fault_at + 0.05]
    for at, kind, _, through, *_ in client.record.of("refused", "acknowledged", since=fault_at):
        if kind == "refused" or new and through >= new[0]:
            return at
    return None


@case("T4", seconds=35, cores=3)
def source_is_killed():
    cluster = Cluster(4, keys="file_pool_mib = 64")
    _, client = cluster.serve("spin", apps.spinner())
    speed = apps.steps_a_second(client)
    time.sleep(3)
    client.stream(200, apps.steps(speed * 0.002))
    time.sleep(2)
    cluster.freeze(*cluster.hosts)
    time.sleep(15)
    cluster.thaw(*cluster.hosts)
    wait_for(lambda: client.refusal is None, "the session to reopen")
    time.sleep(0.5)

    fault_at = time.time()
    cluster.kill(client.source)
    seconds = (wait(lambda: first_answer(client, fault_at), 60, every=1) or float("inf")) - fault_at
    demand(
        seconds <= 2,
        f"the first answer to a new input, or refusal, came {seconds:.1f} s after the source was killed",
    )

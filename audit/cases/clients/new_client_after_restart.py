"""After two hosts restart with their disks, a session must reopen by itself, even if its only client so far has left."""

import time

from harness import Witness, case, demand, mixed_cluster


def check(first_client_leaves):
    cluster = mixed_cluster()
    load = Witness(cluster, clients=1)
    time.sleep(1)
    if first_client_leaves:
        load.send_away(load.clients[0])
    time.sleep(3)
    cluster.restart(0, 1)
    time.sleep(2)
    demand(
        load.join(50).is_served(45),
        f"45 s after every host was back with its disk, a new client is refused: the session is {cluster.state(load.session)}",
    )


@case("R17", seconds=55)
def at_the_end_of_a_shift():
    check(first_client_leaves=True)


@case("R17")
def control():
    check(first_client_leaves=False)

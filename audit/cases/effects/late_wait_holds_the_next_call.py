"""No fault: a call takes 6 s, and its repeat is answered as docs/outside-service.md advises, with 409 and `Retry-After`.

That answer arrives just after the first request's success. The next effect must be called, or at least be shown as stuck.
"""

import threading
import time

from harness import Cluster, case, demand, wait, wait_for
from ordinary_services import reply, serve, statuses


def two_orders(is_overtaken):
    cluster, keys, repeated, refused = Cluster(), set(), threading.Event(), threading.Event()

    def post(headers, body):
        if headers["idempotency-key"] in keys:
            repeated.set()
            if is_overtaken:
                wait(lambda: client.output_count, 20)
            refused.set()
            return reply(409, b"this key is in progress", "Retry-After: 300")
        keys.add(headers["idempotency-key"])
        if body == b"report":
            repeated.wait(30)
            time.sleep(0 if is_overtaken else 2)
        return reply(201)

    session, client = serve(cluster, post)
    client.must_be_served(b"report")
    wait_for(lambda: statuses(client) == [201] and refused.is_set(), "both requests' answers")
    # The app is idle for a moment.
    time.sleep(2)
    client.must_be_served(b"engage brake")
    wait(lambda: len(keys) == 2, 20)
    status, stuck = cluster.attempt("status").status, cluster.show(session).get("stuck_call")
    demand(
        len(keys) == 2 or (status and stuck),
        f"the next effect was not called in 20 s, `status` exits with {status}, and the stuck call is {stuck}",
    )


@case("H1425", seconds=35)
def the_success_overtakes_the_409():
    two_orders(is_overtaken=True)


@case("H1425")
def control():
    two_orders(is_overtaken=False)

"""No fault: a call takes 6 s, and its repeat is answered as docs/outside-service.md advises, with 409 and `Retry-After`.

The first request then succeeds. The next effect has another key, and must be called, or at least be shown as stuck.
"""

import threading
import time

from harness import Cluster, case, demand, wait, wait_for
from ordinary_services import reply, serve, statuses


def two_orders(retry_after_s):
    cluster, answers, repeated = Cluster(), {}, threading.Event()

    def post(headers, body):
        key = headers["idempotency-key"]
        if key in answers:
            repeated.set()
            return answers[key] or reply(409, b"this key is in progress", f"Retry-After: {retry_after_s}")
        answers[key] = None
        if body == b"report":
            repeated.wait(30)
            time.sleep(1)
        answers[key] = reply(201)
        return answers[key]

    session, client = serve(cluster, post)
    client.must_be_served(b"report")
    wait_for(lambda: statuses(client) == [201] and repeated.is_set(), "the first effect's answer")
    client.must_be_served(b"engage brake")
    wait(lambda: len(answers) == 2, 20)
    status, stuck = cluster.attempt("status").status, cluster.show(session).get("stuck_call")
    demand(
        len(answers) == 2 or (status and stuck),
        f"the next effect was not called in 20 s, `status` exits with {status}, and the stuck call is {stuck}",
    )


@case("H1256", seconds=30)
def the_repeat_is_told_to_wait_five_minutes():
    two_orders(300)


@case("H1256")
def control():
    two_orders(1)

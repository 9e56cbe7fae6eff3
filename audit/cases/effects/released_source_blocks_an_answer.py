"""No fault: the source hands over and leaves the crew during a call of over 5 s. Its successor must hear when that ends.

The service does as outside-service.md advises: 409 with `Retry-After` for a running key, and 422 for a true conflict.
"""

import threading

from harness import Cluster, case, demand, wait, wait_for
from ordinary_services import reply, serve, statuses


def two_orders(is_drained, is_killed=False):
    cluster, answers, terms, lock, may_end = Cluster(4), {}, [], threading.Lock(), threading.Event()

    def post(headers, body):
        key = headers["idempotency-key"]
        with lock:
            terms.append(headers["statite-term"])
            if key in answers:
                return answers[key] or reply(409, b"in progress", "Retry-After: 1")
            answers[key] = None
        may_end.wait()
        answers[key] = reply(422 if body == b"open" else 201)
        return answers[key]

    session, client = serve(cluster, post)
    source = client.source
    client.send(b"open", b"close")
    wait_for(lambda: len(terms) > 1, "the source to repeat the call")
    cluster.operate("session", "move", session, "--to", next(host for host in cluster.with_a_base(session) if host != source))
    if is_drained:
        cluster.attempt("host", "drain", source, "--wait", "15s")
    if is_killed:
        cluster.kill(source)
    wait_for(lambda: len(set(terms)) > 1, "the successor to repeat the call")
    may_end.set()
    wait(lambda: client.output_count >= 2, 25)
    got = statuses(client)
    demand(got == [422, 201], f"25 s after the service answered 422, the app has {got}. It has been called {len(terms)} times")


@case("H1161", seconds=35)
def the_former_source_is_drained():
    two_orders(is_drained=True)


@case("H1161", seconds=35)
def the_former_source_is_killed():
    two_orders(is_drained=False, is_killed=True)


@case("H1161")
def control():
    two_orders(is_drained=False)

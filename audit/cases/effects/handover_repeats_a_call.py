"""With no fault, a server that ignores `Idempotency-Key` stores each order once, however the session moves during a call."""

import threading

import ordinary_services
from harness import Cluster, case, demand, wait, wait_for
from ordinary_services import reply, statuses


def orders(moves, status=201):
    """The first order is answered only once the session has moved. It gets `status`, and a repeat would get 200."""
    cluster, stored, has_moved = Cluster(), [], threading.Event()

    def post(_, body):
        stored.append(body)
        if len(stored) > 1:
            return reply(200)
        has_moved.wait()
        return reply(status, bytes(60_000))

    session, client = ordinary_services.serve(cluster, post)
    first = client.source
    client.send(b"open", b"close")
    wait_for(lambda: stored, "the first call")
    for ahead in moves:
        cluster.operate("session", "move", session, "--to", (first + ahead) % 3)
    has_moved.set()
    wait(lambda: client.output_count >= 2, 30)
    got = statuses(client)
    demand((stored, got) == ([b"open", b"close"], [status, 200]), f"the server stored {stored}, and the app got {got}")


@case("O1813", cores=1)
def one_handover():
    orders([1])


@case("O1813", cores=1)
def there_and_back():
    orders([1, 0])


@case("O1813", cores=1)
def a_rejection_after_two():
    orders([1, 2], 500)


@case("O1813")
def control():
    orders([])

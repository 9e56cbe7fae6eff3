"""No fault: the source is drained during a call. Its successor must go on hearing of the request until that ends.

The service answers a running key with 202, which hosts ignore for as long as they know of an earlier request.
"""

import threading
import time

from harness import Cluster, case, demand, need, wait, wait_for
from ordinary_services import reply, serve, statuses


def two_orders(is_drained):
    cluster, answers, done, lock, repeated = Cluster(4), {}, [], threading.Lock(), threading.Event()

    def post(headers, body):
        key = headers["idempotency-key"]
        with lock:
            if key in answers:
                repeated.set()
                return answers[key] or reply(202, b"still processing")
            answers[key] = None
        if body == b"open":
            repeated.wait(12)
            time.sleep(2)
        done.append(body)
        answers[key] = reply(422 if body == b"open" else 201)
        return answers[key]

    session, client = serve(cluster, post)
    source = client.source
    successor = next(host for host in cluster.with_a_base(session) if host != source)
    began = time.time()
    client.send(b"open", b"close")
    wait_for(lambda: answers, "the call")
    cluster.operate("session", "move", session, "--to", successor)
    if is_drained:
        cluster.operate_in_background("host", "drain", source)
    need(time.time() - began < 4, "the request must be under 5 s old when its host is released")
    wait(lambda: client.output_count >= 2 and len(done) >= 2, 35)
    got = statuses(client)
    demand(got == [422, 201] and done == [b"open", b"close"], f"the app got {got} for [422, 201], and the service did {done}")


@case("O1160")
def the_former_source_is_drained():
    two_orders(is_drained=True)


@case("O1160")
def control():
    two_orders(is_drained=False)

"""docs/services.md: a compressed body is withheld, since a secret could not be found in it.

Trigger: the server repeats the secret in a compressed body, and names the encoding after as many headers as an app is given.
"""

import gzip
from typing import Any

from harness import Cluster, case, demand, need, orders, wait
from harness.orders import TOKEN, Handler, Orders, order


def answer_after(other_headers: int) -> None:
    class Compressing(Handler):
        def answer(self, status: int, value: Any) -> None:
            body = gzip.compress(str(value).encode())
            self.send_response(status)
            for number in range(other_headers):
                self.send_header(f"X-Note-{number}", "-")
            self.send_header("Content-Encoding", "gzip")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    cluster = Cluster()
    orders.name_service(cluster)
    Orders(cluster).RequestHandlerClass = Compressing
    _, client = cluster.serve("orders", orders.app())
    client.send(order("/echo"))
    need(wait(lambda: client.output_count, 30), "the call has no result")
    _, status, _, body = client.outputs()[0].split(b"|", 3)
    need(status == b"201", f"the app got {status}")
    demand(not body or TOKEN.encode() not in gzip.decompress(body), "the app was given the secret")


@case("S2080")
def after_64_headers() -> None:
    answer_after(64)


@case("S2080")
def control() -> None:
    answer_after(1)

"""A large call to a service that honours keys goes through a proxy that takes each body at once, as nginx does by default, and
passes it on over a slower link. The call's repeats share that link, and it misses a deadline that it would have kept."""

import http.server
import threading
import time

from harness import Cluster, case, demand, orders, say
from harness.orders import PORT, order, results

SIZE, PIECE, BYTES_PER_S, DEADLINE_S = 11 << 20, 1 << 15, 640_000, 26


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "Proxy"

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests += 1
        for _ in range(len(body) // PIECE):
            self.server.pass_a_piece_on()
        self.send_response(201)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


class Proxy(http.server.ThreadingHTTPServer):
    """Its requests share the link in equal parts. The service answers each as soon as it has the body."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__((cluster.ground_ip, PORT), Handler)
        self.requests, self.free_at, self.lock = 0, 0.0, threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def pass_a_piece_on(self) -> None:
        with self.lock:
            self.free_at = arrives_at = max(self.free_at, time.time() - 1) + PIECE / BYTES_PER_S
        time.sleep(max(0, arrives_at - time.time()))

    def handle_error(self, *_: object) -> None:
        """Hosts give requests up."""


def upload(entry: str) -> None:
    cluster = Cluster()
    orders.name_service(cluster, entry)
    proxy, (_, client) = Proxy(cluster), cluster.serve("orders", orders.app())
    client.send(order("/photo", method="PUT", size=SIZE, timeout_ms=1000 * DEADLINE_S))
    began = time.time()
    got = [(each.status, each.body) for each in results(client, 1, DEADLINE_S + 15)]
    say(what := f"after {time.time() - began:.0f} s and {proxy.requests} requests the app had {got}")
    demand(got == [(201, "")], f"an upload that takes {SIZE // BYTES_PER_S} s was not answered: {what}")


@case("T3443", seconds=30)
def with_keys() -> None:
    upload("honours_keys = true")


@case("T3443", seconds=22)
def control() -> None:
    upload("")

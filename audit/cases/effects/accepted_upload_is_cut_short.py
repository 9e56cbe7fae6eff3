"""docs/outside-service.md: "After an early success the rest is still sent".

The server gives its status before it has read the body, and goes on storing that. The app is told of the success.
"""

import http.server
import threading
import time
from collections.abc import Iterator

from harness import Cluster, case, demand, need, orders, wait_for
from harness.orders import PORT, order, statuses

SIZE, PIECE = 11 << 20, 1 << 16


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "Store"

    def pieces(self, pause_s: float = 0) -> Iterator[bytes]:
        left = int(self.headers["Content-Length"])
        while left and (piece := self.rfile.read(min(left, PIECE))):
            left -= len(piece)
            yield piece
            time.sleep(pause_s)

    def begin(self, length: int) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(length))
        self.end_headers()

    def do_POST(self) -> None:
        """The next call."""
        list(self.pieces())
        self.begin(0)
        self.server.has_next_call.set()

    def do_PUT(self) -> None:
        store, key = self.server, self.headers["Idempotency-Key"]
        if key in store.keys:
            self.begin(0)
            list(self.pieces())
            return
        store.keys.add(key)
        echoes = self.path.endswith("/echoes")
        self.begin(SIZE if echoes else 0)
        try:
            if self.path.endswith("/pauses"):
                # Its disk is busy, for 20 s at most.
                store.has_next_call.wait(20)
                time.sleep(2)
            for piece in self.pieces(0.01):
                store.stored += len(piece)
                if echoes:
                    self.wfile.write(piece)
        finally:
            store.has_ended = True

    def log_message(self, *_: object) -> None:
        pass


class Store(http.server.ThreadingHTTPServer):
    """It honours keys: a repeat gets the same answer, and its body is dropped."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__((cluster.ground_ip, PORT), Handler)
        self.keys, self.stored, self.has_ended, self.has_next_call = set(), 0, False, threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Hosts reset connections."""


def upload(path: str, entry: str = "") -> None:
    cluster = Cluster()
    orders.name_service(cluster, entry)
    store, (_, client) = Store(cluster), cluster.serve("orders", orders.app())
    client.send(order(path, method="PUT", size=SIZE, timeout_ms=45_000), order("/next"))
    got = statuses(client, 1, 50)[:1]
    need(got == [200], f"the app got {got}")
    wait_for(lambda: store.has_ended, "the first request to end")
    demand(store.stored == SIZE, f"the app was told 200, and the server got only {store.stored} of {SIZE} bytes")


@case("O3441", seconds=20)
def by_the_next_call() -> None:
    upload("/pauses", "honours_keys = true")


@case("O3441", seconds=30)
def control() -> None:
    """Without keys there is no repeat."""
    upload("/pauses")


@case("O3442")
def by_a_long_answer() -> None:
    upload("/echoes")


@case("O3442")
def control_with_a_short_answer() -> None:
    upload("/stores")

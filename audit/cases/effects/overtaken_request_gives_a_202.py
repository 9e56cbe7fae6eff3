"""A call's first request is held up on its way, so its repeat is the one that the service runs. The first then arrives and is
told 202, which only means that the key is running. The app is given that, and never the service's rejection."""

import http.server
import threading
import time

from harness import Cluster, case, demand, orders, wait_for
from harness.orders import PORT, order, results


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "Service"

    def do_POST(self) -> None:
        service = self.server
        self.rfile.read(int(self.headers["Content-Length"]))
        if not service.has_request:
            service.has_request = True
            # A gateway's queue.
            service.is_running.wait(service.held_s)
        if service.is_done:
            return self.answer(422, b"no such part")
        if service.is_running.is_set():
            self.answer(202, b"still processing")
            return service.has_said_so.set()
        service.is_running.set()
        service.has_said_so.wait(2)
        time.sleep(1)
        service.is_done = True
        return self.answer(422, b"no such part")

    def answer(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


class Service(http.server.ThreadingHTTPServer):
    """It runs the key once."""

    def __init__(self, cluster: Cluster, held_s: int) -> None:
        super().__init__((cluster.ground_ip, PORT), Handler)
        self.held_s, self.has_request, self.is_done = held_s, False, False
        self.is_running, self.has_said_so = threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()


def rejected_order(held_s: int, *, moves: bool) -> None:
    cluster = Cluster()
    orders.name_service(cluster, "honours_keys = true")
    service, (session, client) = Service(cluster, held_s), cluster.serve("orders", orders.app())
    client.send(order("/order"))
    wait_for(lambda: service.has_request, "the call to arrive")
    if moves:
        cluster.operate("session", "move", session)
    got = [(each.status, each.body) for each in results(client, 1, 40)]
    demand(got == [(422, "no such part")], f"the service rejected the order, and the app got {got}")


@case("O3444")
def without_a_move() -> None:
    rejected_order(20, moves=False)


@case("O3444")
def after_a_planned_move() -> None:
    rejected_order(20, moves=True)


@case("O3444")
def control() -> None:
    """The first request is not held up."""
    rejected_order(0, moves=True)

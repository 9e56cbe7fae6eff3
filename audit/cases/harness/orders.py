"""An ordinary JSON server, which demands a token and has never heard of keys, and the app of files/apps/caller.c."""

import http.server
import json
import ssl
import subprocess
import threading
from pathlib import Path
from typing import NamedTuple

from . import apps
from .clients import Client
from .cluster import Cluster
from .machine import FILES, PROJECT
from .outcomes import wait

TOKEN = "t0ken/of+the-Site-4f9a17c2"
NOT_SENT, UNKNOWN, PORT = -1, -2, 7200


class Order(NamedTuple):
    method: str
    path: str
    headers: dict[str, str]
    body: bytes


class Result(NamedTuple):
    call: int
    status: int
    headers: str
    body: str


class Handler(http.server.BaseHTTPRequestHandler):
    """It stores each order at once. `/held` is answered once the case says, and `/status/N` with N."""

    protocol_version = "HTTP/1.1"
    server: "Orders"

    def handle_order(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        credentials = self.headers.get_all("Authorization")
        if credentials != [f"Bearer {self.server.token}"]:
            return self.answer(401, {"got": credentials})
        self.server.stored.append(Order(self.command, self.path, {k.lower(): v for k, v in self.headers.items()}, body))
        _, _, kind, *rest = self.path.split("/")
        if kind == "held":
            self.server.release.wait()
        return self.answer(int(rest[0]) if kind == "status" else self.server.status, {"path": self.path, "got": credentials})

    do_GET = do_POST = do_PUT = do_DELETE = handle_order

    def answer(self, status: int, value: object) -> None:
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Location", "/api/elsewhere")
        self.send_header("X-Got", self.headers.get("Authorization", ""))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


class Orders(http.server.ThreadingHTTPServer):
    def __init__(self, cluster: Cluster, tls: ssl.SSLContext | None = None) -> None:
        super().__init__((cluster.ground_ip, PORT), Handler)
        self.stored: list[Order] = []
        self.token, self.status, self.release = TOKEN, 201, threading.Event()
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Hosts are killed in the middle of requests."""

    def paths(self) -> list[str]:
        return [order.path.removeprefix("/api") for order in self.stored]


def name_service(
    cluster: Cluster, more: str = "", scheme: str = "http", app_name: str = "app", flags: tuple[str, ...] = ()
) -> None:
    """As an operator does it, while the cluster runs."""
    write_secret(cluster, TOKEN)
    url = f"{scheme}://{cluster.ground_ip}:{PORT}/api"
    with cluster.file.open("a") as file:
        file.write(f'\n[services.orders]\nurl = "{url}"\napps = ["{app_name}"]\nsecret = "orders-token"\n{more}\n')
    cluster.operate("cluster", "apply", *flags)


def write_secret(cluster: Cluster, token: str) -> None:
    """All hosts have their configuration in one directory, and so share the file."""
    (cluster.directory / "secrets").mkdir(exist_ok=True)
    (cluster.directory / "secrets/orders-token").write_text(f"{token}\n")


def app(limits: str = "") -> Path:
    directory: Path = apps.with_manifest('services = ["orders"]', limits)
    subprocess.run(["sh", PROJECT / "sdk/c/build.sh", directory / "app", FILES / "apps/caller.c"], check=True)
    return directory


def order(path: str, *, method: str = "POST", timeout_ms: int = 0, size: int = 16, note: str = "-") -> bytes:
    return f"{method}|{path}|{timeout_ms}|{size}|{note}".encode()


def give_up(call: int) -> bytes:
    return f"give up|{call}".encode()


def results(client: Client, count: int = 0, seconds: float = 30) -> list[Result]:
    """Waits for so many first. A call that was declined has the number 0, and the error as its status."""
    wait(lambda: client.output_count >= count, seconds)
    parts = (output.decode().split("|", 3) for output in client.outputs())
    return [Result(int(call), int(status), headers, body) for call, status, headers, body in parts]


def statuses(client: Client, count: int = 0, seconds: float = 30) -> list[int]:
    return [result.status for result in results(client, count, seconds)]

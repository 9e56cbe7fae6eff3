"""An ordinary JSON server that demands a token, and a cluster that has it under two names."""

import json
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from . import apps, machine
from .cluster import Cluster

TOKEN = "tok_9f3/Zq+81kLmW0x"
PORT = 7200


@dataclass
class Applied:
    path: str
    headers: Message
    body: bytes


class Backend(ThreadingHTTPServer):
    """It applies each key once, and refuses one without quotes. A path that ends in `?N` is answered with N bytes."""

    def __init__(self, ip: str) -> None:
        super().__init__((ip, PORT), Handler)
        self.token, self.lock, self.noise = TOKEN, threading.Lock(), b""
        self.applied: list[Applied] = []
        self.requests: list[str] = []
        self.answers: dict[str, bytes | None] = {}
        # Called with the path before a request is applied.
        self.work: Callable[[str], object] = lambda _: None
        self.seconds_a_mib = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def make_noise(self, mib: int) -> None:
        self.noise = random.Random(mib).randbytes(mib << 20)

    def paths(self, prefix: str = "") -> list[str]:
        return [each.path.removeprefix(prefix) for each in self.applied if each.path.startswith(prefix)]

    def handle_error(self, *_: Any) -> None:
        """Hosts hang up when they are killed or fenced."""


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Backend

    def answer(self, status: int, body: bytes = b"{}", **headers: str) -> None:
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), "X-Seen": self.headers["Authorization"], **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def read_body(self) -> bytes | None:
        length, body = int(self.headers["Content-Length"] or 0), bytearray()
        while len(body) < length and (piece := self.rfile.read(min(length - len(body), 1 << 20))):
            body += piece
            time.sleep(self.server.seconds_a_mib)
        return bytes(body) if len(body) == length else None

    def serve(self) -> None:
        server, key = self.server, self.headers["Idempotency-Key"] or ""
        server.requests.append(self.path)
        if "too-large" in self.path:
            return self.answer(413, Connection="close")
        if (body := self.read_body()) is None:
            return None
        if self.headers["Authorization"] != f"Bearer {server.token}":
            return self.answer(401)
        if not key.startswith('"'):
            return self.answer(400)
        if "moved" in self.path:
            return self.answer(307, Location="/elsewhere")
        with server.lock:
            is_new, stored = key not in server.answers, server.answers.setdefault(key, None)
        if is_new:
            server.work(self.path)
            server.applied.append(Applied(self.path, self.headers, body))
            size, echo = self.path.partition("?")[2], json.dumps({"you": self.headers["Authorization"]}).replace("/", "\\/")
            stored = server.answers[key] = server.noise[: int(size)] if size else echo.encode()
        return self.answer(409) if stored is None else self.answer(200, stored)

    do_GET = do_PUT = do_POST = serve

    def log_message(self, *_: Any) -> None:
        pass


def write_secret(cluster: Cluster, *tokens: str) -> None:
    (cluster.directory / "secrets").mkdir(exist_ok=True)
    (cluster.directory / "secrets/token").write_text("\n".join(tokens) + "\n")


def entries(ip: str) -> str:
    entry = '\n[services.{0}]\nurl = "http://{1}:{2}/{0}"\napps = ["notes"]\nsecret = "token"\n'
    return "".join(entry.format(name, ip, PORT) for name in ("orders", "photos"))


def with_services() -> tuple[Cluster, Backend]:
    cluster = Cluster()
    write_secret(cluster, TOKEN)
    cluster.file.write_text(cluster.file.read_text() + entries(cluster.ground_ip))
    cluster.operate("cluster", "apply")
    return cluster, Backend(cluster.ground_ip)


def caller(language: str) -> Path:
    """files/caller, in a project that `statite new` has made. For JavaScript the case must be `online`."""
    app: Path = machine.new_directory("app") / "notes"
    machine.run("new", app, "--language", language)
    source = {"rust": "src/lib.rs", "c": "main.c", "js": "src/main.js"}[language]
    shutil.copy(machine.FILES / "caller" / Path(source).name, app / source)
    head = (app / "statite.toml").read_text().partition("[capabilities]")[0]
    grants = "".join(f"{name} = true\n" for name in ("output", "clock", "wall_clock", "random", "log", "timers"))
    grants += 'assets = "src"\n' * (language == "js") + 'services = ["orders", "photos"]\n'
    (app / "statite.toml").write_text(f"{head}[capabilities]\n{grants}[limits]\nmemory_mib = 200\n")
    apps.share_builds_of_quickjs()
    subprocess.run([machine.statite(), "check", "--build", app], check=True)
    return app

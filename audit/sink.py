"""The outside service, written from docs/operating.md. It honours the key, and is rude now and then."""

import json
import multiprocessing
import random
import threading
import time
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SLOW_SHARE, SLOW_S = 0.02, [0.3, 1, 2, 6]
MASK = 2**64 - 1
XXH3_SECRET = bytes.fromhex("7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248e")


def xxh3_of_16_bytes(body, seed):
    """XXH3-64 for the one length that the app's effects have."""

    def word(source, at):
        return int.from_bytes(source[at : at + 8], "little")

    low = word(body, 0) ^ (word(XXH3_SECRET, 0) ^ word(XXH3_SECRET, 8)) + seed & MASK
    high = word(body, 8) ^ (word(XXH3_SECRET, 16) ^ word(XXH3_SECRET, 24)) - seed & MASK
    product, swapped = low * high, int.from_bytes(low.to_bytes(8, "little"), "big")
    total = 16 + swapped + high + (product & MASK ^ product >> 64) & MASK
    total = (total ^ total >> 37) * 0x165667919E3779F9 & MASK
    return total ^ total >> 32


class SharedFlag:
    """An event for several processes. Setting a multiprocessing.Event hangs for good if one has ended while it waited."""

    def __init__(self):
        self.flag = multiprocessing.RawValue("b", True)

    def set(self):
        self.flag.value = True

    def clear(self):
        self.flag.value = False

    def wait(self):
        while not self.flag.value:
            time.sleep(0.005)


class Account:
    def __init__(self):
        self.answers, self.digest, self.term = {}, 0, 0


class Sink(ThreadingHTTPServer):
    daemon_threads = True

    def __init__(self, address, record, seed):
        super().__init__(address, Handler)
        self.record, self.random, self.lock = record, random.Random(seed), threading.Lock()
        self.accounts, self.without_position = defaultdict(Account), {}
        self.is_down, self.has_load_ended, self.conflicts = False, False, 0
        self.reachable = SharedFlag()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Hosts are killed in mid-request on purpose."""

    def answer_to(self, body):
        return self.random.randbytes(24)

    def apply(self, headers, body):
        """The status, body and headers of the answer, or None to hang up."""
        session, key = headers["Statite-Session"], headers["Idempotency-Key"]
        number, term = int(headers["Statite-Effect"]), int(headers["Statite-Term"])
        account, luck = self.accounts[session], self.random.random()
        self.record.add("request", session, number, key, term, body.hex())
        if term < account.term:
            return 409, b"", {"Statite-Stale-Term": account.term}
        account.term = term
        if luck < 0.005:
            return 503, b"", {}
        if key not in account.answers:
            account.answers[key] = self.answer_to(body)
            account.digest = xxh3_of_16_bytes(body, account.digest)
            self.record.add("applied", session, number, body.hex(), account.answers[key].hex())
        return None if luck < 0.01 else (200, account.answers[key], {})

    def position(self, headers):
        session = headers["Statite-Session"]
        if status := self.without_position.get(session):
            return status, b"", {}
        account = self.accounts[session]
        account.term = max(account.term, int(headers["Statite-Term"]))
        position = {"effects": len(account.answers), "digest": f"{account.digest:016x}", "term": account.term}
        return 200, json.dumps(position).encode(), {}


class SlowSink(Sink):
    """Some requests take a while. A repeat that comes meanwhile gets a bare 409, which must never reach the app."""

    def __init__(self, *arguments):
        self.running = set()
        super().__init__(*arguments)

    def apply(self, headers, body):
        key = headers["Idempotency-Key"]
        if key in self.running:
            self.conflicts += 1
            return 409, b"", {}
        if not self.has_load_ended and self.random.random() < SLOW_SHARE:
            self.running.add(key)
            self.lock.release()
            time.sleep(self.random.choice(SLOW_S))
            self.lock.acquire()
            self.running.remove(key)
        return super().apply(headers, body)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        self.answer(lambda: self.server.apply(self.headers, body) if len(body) == length else None)

    def do_GET(self):
        self.answer(lambda: self.server.position(self.headers))

    def answer(self, decide):
        # Requests that were held up are handled late and in any order, as after a partition.
        self.server.reachable.wait()
        with self.server.lock:
            answer = None if self.server.is_down else decide()
        if answer is None:
            self.close_connection = True
            return
        status, body, headers = answer
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass

"""An order takes 4 s, and the connections of its requests keep breaking within the answer's body.

The app must get the order's own answer, and the next order must not overtake it.
"""

import contextlib
import socket
import struct
import threading
import time

from harness import Cluster, apps, case, demand, wait
from ordinary_services import CALLER, reply, statuses

PORT, WORK_S = 7200, 4
STREAM = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n8\r\nworking\n\r\n"


def orders(*meanwhile, resets=False):
    """`meanwhile` is what the first order's requests are sent while it runs. The last is repeated."""
    cluster, asked, done = Cluster(), [], []
    listener = socket.create_server((cluster.ground_ip, PORT))

    def answer(body):
        if body != b"open" and body not in done:
            done.append(body)
        if body in done:
            return reply(200, b"done", "Connection: close")
        if not asked:
            threading.Timer(WORK_S, done.append, [body]).start()
        asked.append(body)
        return meanwhile[: len(asked)][-1]

    def accept():
        while True:
            with listener.accept()[0] as call, call.makefile("rb") as stream, contextlib.suppress(OSError):
                head = iter(lambda: stream.readline().decode().strip().lower(), "")
                length = sum(int(line.split(":")[1]) for line in head if line.startswith("content-length"))
                call.sendall(answer(stream.read(length)) if length else b"")
                if resets and not done:
                    time.sleep(0.2)
                    call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    threading.Thread(target=accept, daemon=True).start()
    _, client = cluster.serve("orders", apps.from_text(CALLER, f'service = "http://{cluster.ground_ip}:{PORT}"'))
    client.send(b"open", b"close")
    wait(lambda: client.output_count >= 2 and len(done) >= 2, 30)
    got = statuses(client)
    demand(got == [200, 200] and done == [b"open", b"close"], f"the app got {got}, and the service did {done}")


def running(status):
    return reply(status, b"the request is in progress", "Connection: close")


@case("O1340")
def a_409_breaks_off_before_its_words():
    orders(b"", running(409), running(409)[:-9])


@case("O1340")
def a_400_breaks_off_before_its_words():
    orders(b"", running(400), running(400)[:-9])


@case("O1340")
def a_success_that_is_streamed_keeps_breaking_off():
    orders(STREAM)


@case("O1340")
def its_connections_are_reset():
    orders(STREAM, resets=True)


@case("O1340")
def control():
    orders(b"", running(409))

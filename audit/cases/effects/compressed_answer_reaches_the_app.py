"""RFC 9110, section 12.5.3: a request without `Accept-Encoding` accepts any coding. The app sees no header that says so."""

import gzip
import socket
import threading

from answer_cut_by_a_reset import ANSWER, APP
from harness import Cluster, apps, case, demand


def answers(compresses):
    cluster = Cluster()
    listener = socket.create_server((cluster.ground_ip, 7200))

    def serve():
        while True:
            with listener.accept()[0] as call:
                may = b"accept-encoding: identity" not in call.recv(65536).lower() and compresses
                body, coding = (gzip.compress(ANSWER), b"Content-Encoding: gzip\r\n") if may else (ANSWER, b"")
                call.sendall(b"HTTP/1.1 200 OK\r\n%sConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (coding, len(body), body))

    threading.Thread(target=serve, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "http://{cluster.ground_ip}:7200"'))
    got = client.must_be_answered(b"go")
    demand(got == ANSWER, f"the app was given {got} for {ANSWER}")


@case("O127")
def compressed():
    answers(True)


@case("O127")
def control():
    answers(False)

"""RFC 9112, section 5.2: a user agent must accept a header that is folded over two lines."""

import socket
import threading

from answer_cut_by_a_reset import APP
from harness import Cluster, apps, case, demand, wait


def answers(header):
    cluster, calls = Cluster(), []
    listener = socket.create_server((cluster.ground_ip, 7200))

    def serve():
        while True:
            with listener.accept()[0] as call:
                calls.append(call.recv(65536))
                call.sendall(b"HTTP/1.1 200 OK\r\n%s\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok" % header)

    threading.Thread(target=serve, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "http://{cluster.ground_ip}:7200"'))
    client.must_be_served(b"go")
    demand(wait(client.outputs, 8), f"the app has no answer after {len(calls)} calls")


@case("H25")
def folded():
    answers(b"Content-Security-Policy: default-src 'self';\r\n img-src data:")


@case("H25")
def control():
    answers(b"Content-Security-Policy: default-src 'self'; img-src data:")

"""RFC 9112, section 5.2: a user agent must accept a header that is folded over two lines."""

import socket
import threading

from answer_cut_by_a_reset import APP
from harness import Cluster, apps, case, demand, wait


def answers(answer):
    cluster, calls = Cluster(), []
    listener = socket.create_server((cluster.ground_ip, 7200))

    def serve():
        while True:
            with listener.accept()[0] as call:
                calls.append(call.recv(65536))
                call.sendall(answer)

    threading.Thread(target=serve, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "http://{cluster.ground_ip}:7200"'))
    client.must_be_served(b"go")
    demand(wait(client.outputs, 8), f"the app has no answer after {len(calls)} calls")
    demand(client.outputs() == [b"ok"], f"the app was given {client.outputs()}")


def with_header(header):
    return b"HTTP/1.1 200 OK\r\n%s\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok" % header


@case("H25")
def folded():
    answers(with_header(b"Content-Security-Policy: default-src 'self';\r\n img-src data:"))


@case("H25")
def control():
    answers(with_header(b"Content-Security-Policy: default-src 'self'; img-src data:"))


@case("H31")
def an_indented_line_follows_the_status():
    """Section 2.2: it is to be ignored, or the answer rejected."""
    answers(b"HTTP/1.1 200 OK\r\n Content-Length: 1\r\nConnection: close\r\n\r\nok")


@case("H31")
def chunks_follow_the_identity_coding():
    answers(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: identity, chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")


@case("H31")
def a_later_minor_version():
    answers(b"HTTP/1.2 200 OK\r\nContent-Length: 2\r\n\r\nok")


@case("H33")
def the_indented_line_has_nothing_else():
    answers(b"HTTP/1.1 200 OK\r\n \r\nContent-Length: 2\r\n\r\nok")

"""A TLS connection that is ready only after the lease has ended is kept for the next attempt. Its session tickets must
not make it look broken, or no effect is ever sent."""

import contextlib
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster, apps, case, demand, machine, need, say, wait

APP = f"""(module {apps.IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (memory 2) (data (i32.const 16) "/x")
 (func (export "statite_input") (param i32 i32) (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 0) (i32.const 0))))
 (func (export "statite_answer") (param i64 i32 i32)
  (drop (call $send (i32.const 0) (i32.const 1024) (call $payload (i32.const 1024) (i32.const 65536))))))"""


def certify(cluster):
    """OpenSSL's defaults, as in nginx, Apache, Node.js and Python: TLS 1.3, with two tickets after the handshake."""
    directory = machine.new_directory("tls")
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    subprocess.run(
        f"{new} -subj /CN=ca -keyout ca.key -out ca.pem && {new} -subj /CN=service -keyout key.pem -out cert.pem "
        f"-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:{cluster.ground_ip} -addext basicConstraints=CA:FALSE",
        shell=True, cwd=directory, check=True, capture_output=True,
    )
    cluster.environment["SSL_CERT_FILE"] = str(directory / "ca.pem")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
    return context


def answers(handshake_s, tickets=2, roots_come_late=False):
    cluster, counts = Cluster(start=False), {"handshakes": 0, "requests": 0}
    context, listener = certify(cluster), socket.create_server((cluster.ground_ip, 7200))
    context.num_tickets = tickets
    cluster.start(*cluster.hosts, *cluster.terminals)

    def serve(plain):
        time.sleep(handshake_s)
        with contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as call:
            counts["handshakes"] += 1
            while call.recv(65536):
                counts["requests"] += 1
                call.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")

    def accept():
        while True:
            threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "https://{cluster.ground_ip}:7200"'))
    roots = Path(cluster.environment["SSL_CERT_FILE"])
    hidden = roots.rename(roots.with_suffix(".away")) if roots_come_late else roots
    client.must_be_served(b"go")
    if roots_come_late:
        need(not wait(client.outputs, 2), "the service was called with no roots")
        hidden.rename(roots)
    demand(wait(client.outputs, 20), f"the effect was not sent in 20 s. The service saw {counts}")
    say(counts)


@case("H22", seconds=25)
def handshake_of_400_ms():
    answers(0.4)


@case("H22")
def control():
    answers(0.1)


@case("H22")
def control_without_tickets():
    answers(0.4, tickets=0)


@case("H27", seconds=25)
def roots_cannot_be_read_at_first():
    answers(0, roots_come_late=True)


@case("H34", seconds=25)
def handshake_of_2500_ms():
    answers(2.5)

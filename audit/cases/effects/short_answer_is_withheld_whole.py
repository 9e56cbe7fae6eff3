"""docs/services.md: the app gets the body. Python's own HTTPS server gives no length and sends no `close_notify`, so a host
cannot tell that the body is whole. Of such a body, only an end that begins the secret may be masked."""

import ssl
import subprocess

from harness import Cluster, case, demand, machine, need, orders


def body_after(sent: str) -> str:
    class WithoutLength(orders.Handler):
        protocol_version = "HTTP/1.0"

        def answer(self, status: int, value: object) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(sent.encode())

    cluster, directory = Cluster(), machine.new_directory("service")
    key, certificate = directory / "key.pem", directory / "certificate.pem"
    words = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=orders"]
    words += ["-keyout", key, "-out", certificate]
    words += ["-addext", f"subjectAltName=IP:{cluster.ground_ip}", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run(words, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    orders.Orders(cluster, tls).RequestHandlerClass = WithoutLength
    orders.name_service(cluster, f'certificates = """{certificate.read_text()}"""', scheme="https")
    _, client = cluster.serve("orders", orders.app())
    client.send(orders.order("/order"))
    got = orders.results(client, 1)
    need([each.status for each in got] == [201], f"the app got {got}")
    return got[0].body


@case("O2729")
def with_no_secret_in_it() -> None:
    body = body_after('{"order": 4711}')
    demand(body == '{"order": 4711}', f"the app got {body!r}")


@case("O2729")
def that_ends_within_the_secret() -> None:
    body = body_after(f"got {orders.TOKEN[:9]}")
    demand(body == "got *********", f"the app got {body!r}")

"""docs/services.md: the app gets the server's body, in which only the secret is overwritten. With `scheme = "Basic"` a long
user is masked in case it is a key, and so is any run of over half of it. Over half of a mail address is often its domain."""

import http.server
import json
import threading

from harness import Cluster, case, demand, need, orders
from harness.orders import PORT, order, results

SECRET = "statite@northwind-energy.com:9f2c41d07be35a68c1d4"
# It has neither the user nor the password.
BODY = json.dumps({"assignee": "anna.berg@northwind-energy.com", "manual": "https://docs.northwind-energy.com/pump-7.pdf"})


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(len(BODY)))
        self.end_headers()
        self.wfile.write(BODY.encode())

    def log_message(self, *_: object) -> None:
        pass


def read_a_work_order(more: str = "") -> None:
    cluster = Cluster()
    orders.name_service(cluster, f'scheme = "Basic"\n{more}')
    orders.write_secret(cluster, SECRET)
    threading.Thread(target=http.server.HTTPServer((cluster.ground_ip, PORT), Handler).serve_forever, daemon=True).start()
    _, client = cluster.serve("orders", orders.app())
    client.send(order("/work-orders/7", method="GET", size=0))
    got = results(client, 1)
    need([each.status for each in got] == [200], f"the app got {got}")
    demand(got[0].body == BODY, f"the answer has no secret in it, and the app got {got[0].body}")


@case("O3040")
def by_default() -> None:
    read_a_work_order()


@case("O3040")
def control() -> None:
    read_a_work_order('secret_part = "password"')

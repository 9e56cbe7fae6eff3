"""docs/services.md: a secret is in no app's memory, log, base or save. The last release masks a key of 8 to 15 characters that
is the user of `scheme = "Basic"`. This build does so only with `secret_part = "user"`, which cannot be set until every host runs
it and the cluster has been raised. So the upgrade that the changelog describes gives the key to the app."""

import http.server
import os
import threading

from cluster_one_process_at_a_time import RELEASED
from harness import Cluster, case, demand, machine, need, orders, say
from harness.orders import PORT, order, results

KEY = "9f2c41d07be35a"


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = f'{{"key": "{KEY}"}}'.encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def read_the_account(*, has_new_hosts: bool) -> None:
    need(os.path.exists(RELEASED), f"there is no {RELEASED}; run `.ci/run released`")
    own, os.environ["STATITE"] = machine.statite(), RELEASED
    cluster = Cluster(start=False)
    os.environ["STATITE"] = own if has_new_hosts else RELEASED
    cluster.start(*cluster.hosts, "t0")
    orders.name_service(cluster, 'scheme = "Basic"')
    orders.write_secret(cluster, f"{KEY}:X")
    threading.Thread(target=http.server.HTTPServer((cluster.ground_ip, PORT), Handler).serve_forever, daemon=True).start()
    _, client = cluster.serve("orders", orders.app())

    before = cluster.file.read_text()
    cluster.file.write_text(before.replace('scheme = "Basic"', 'scheme = "Basic"\nsecret_part = "user"'))
    if (applied := cluster.attempt("cluster", "apply")).status:
        say(applied.text)
        cluster.file.write_text(before)
    client.send(order("/me", method="GET", size=0))
    got = results(client, 1)
    need([each.status for each in got] == [200], f"the app got {got}")
    demand(KEY not in got[0].body, f"the app was given the key: {got[0].body}")


@case("S3043")
def before_the_raise() -> None:
    read_the_account(has_new_hosts=True)


@case("S3043")
def control() -> None:
    read_the_account(has_new_hosts=False)

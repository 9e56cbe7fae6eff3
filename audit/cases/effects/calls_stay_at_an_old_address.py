"""A service's name moves to another address, while the old one stays up and answers 503."""

import http.server
import subprocess
import threading

from harness import Cluster, apps, case, demand, machine, need, wait, wait_for
from ordinary_services import CALLER, statuses

OLD, NEW = "127.9.9.1", "127.9.9.2"


def move_the_service(old_one_hangs_up):
    need(machine.has_namespace("mount") and machine.has_namespace("net"), "the case needs its own /etc/hosts and addresses")
    names, current = machine.new_directory("names") / "hosts", [OLD]
    names.write_text(f"{OLD} orders.test\n")
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            is_current = self.server.server_address[0] == current[0]
            self.send_response(201 if is_current else 503)
            self.send_header("Content-Length", "0")
            if old_one_hangs_up:
                self.send_header("Connection", "close")
            self.end_headers()

        def log_message(self, *_):
            pass

    for address in OLD, NEW:
        threading.Thread(target=http.server.ThreadingHTTPServer((address, 7200), Handler).serve_forever, daemon=True).start()
    _, client = Cluster().serve("orders", apps.from_text(CALLER, 'service = "http://orders.test:7200"'))
    client.send(b"first")
    wait_for(lambda: statuses(client) == [201], "the first answer")
    names.write_text(f"{NEW} orders.test\n")
    current[0] = NEW
    client.send(b"second")
    demand(wait(lambda: statuses(client) == [201, 201], 28), "the call did not reach the new address in 28 s")


@case("H1809", seconds=35)
def on_a_kept_connection():
    move_the_service(old_one_hangs_up=False)


@case("H1809", seconds=20)
def control():
    move_the_service(old_one_hangs_up=True)

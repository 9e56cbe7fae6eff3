"""An effect that was rejected is never called again. Only one station recorded the rejection, since the other was cut off.
The first is later revoked while it runs, with no flag, because the other says that it has copied its records."""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, say, wait, wait_for


def restore(is_revoked):
    cluster, applied, rejected, is_up = Cluster(7, start=False, has_network=True), [], [], threading.Event()
    stations, saved = cluster.stations, cluster.directory / "saved"
    stations.join_network()
    cluster.start(*cluster.hosts, "t0")

    class Service(BaseHTTPRequestHandler):
        """It applies each key once. The first call of effect 1 meets an error, and does nothing."""

        protocol_version, wbufsize, log_message = "HTTP/1.1", -1, lambda *_: None

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            number = int(self.headers["Statite-Effect"])
            status = 503 if not is_up.is_set() else 200 if rejected else 500
            if status != 503 and number not in applied:
                (applied if status == 200 else rejected).append(number)
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    threading.Thread(target=ThreadingHTTPServer((cluster.ground_ip, 7200), Service).serve_forever, daemon=True).start()
    session, client = cluster.serve("job", apps.probe(f"http://{cluster.ground_ip}:7200"))
    client.must_be_served(b"E", b"E")
    cluster.operate("session", "save", session, "--out", saved)
    # Stations ask each other for their records every second.
    time.sleep(2)
    links = [(FIRST_HOST + host, FIRST_STATION) for host in cluster.hosts]
    cluster.network.impose(links, loss=1)
    time.sleep(0.5)
    is_up.set()
    wait_for(lambda: apps.answered_effects(client) == [1, 2], "the answers")
    cluster.kill(*cluster.members(session))
    cluster.network.impose(links)
    time.sleep(2)
    if is_revoked:
        say(cluster.attempt("cluster", "revoke", "station", "farm/2").text)
    say(cluster.attempt("session", "close", session, "--force").text)
    restored = cluster.attempt("session", "restore", "copy", "--from", saved)
    say(restored.status, restored.text)
    wait(lambda: 1 in applied, 5)
    demand(1 not in applied, f"effect 1 was rejected, and then called again. The service has applied {applied}")


@case("O1415", seconds=50)
def with_no_flag():
    restore(is_revoked=True)


@case("O1415", seconds=50)
def control():
    restore(is_revoked=False)

"""An effect whose rejection the app is given is not called again, even if the source has rebuilt its copy during a call."""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Cluster, apps, case, demand, need, say, sky_of, wait_for

EFFECTS = 30
# An input of one byte traps, and any other makes an effect. The client is told each answer's number and status.
APP = f"""(module {apps.IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (memory 1) (data (i32.const 16) "/x")
 (func (export "statite_input") (param i32) (param $len i32)
  (if (i32.eq (local.get $len) (i32.const 1)) (then unreachable))
  (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 128) (i32.const 16))))
 (func (export "statite_answer") (param $effect i64) (param $status i32) (param i32)
  (i64.store (i32.const 0) (local.get $effect)) (i32.store (i32.const 8) (local.get $status))
  (drop (call $send (i32.const 0) (i32.const 0) (i32.const 12)))))"""


def effects(fails, in_range, latency=0.15):
    cluster = Cluster(3, sky_of([(-10, 100_000 - host) if host < in_range else (-100, -10) for host in range(3)]))
    calls, applied = [], []

    class Service(BaseHTTPRequestHandler):
        """It applies each key once. From the tenth effect on, the first call of every third meets an error, and does nothing."""

        protocol_version, wbufsize, log_message = "HTTP/1.1", -1, lambda *_: None

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            number = int(self.headers["Statite-Effect"])
            is_rejected = number >= 10 and number % 3 == 0 and number not in calls
            calls.append(number)
            time.sleep(latency)
            if not is_rejected and number not in applied:
                applied.append(number)
            self.send_response(500 if is_rejected else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

    threading.Thread(target=ThreadingHTTPServer((cluster.ground_ip, 7200), Service).serve_forever, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "http://{cluster.ground_ip}:7200"'))
    client.must_be_served(*[b"effect"] * EFFECTS)
    wait_for(lambda: len(calls) >= 3, "the third call", every=0.001)
    client.must_be_served(*[b"!"] * fails)
    wait_for(lambda: client.output_count >= EFFECTS, "the answers")
    time.sleep(1)
    rejected = [int.from_bytes(each[:8], "little") for each in client.outputs() if each[8:] == (500).to_bytes(4, "little")]
    say("calls:", calls)
    need(rejected, "no effect was rejected")
    both = [number for number in rejected if number in applied]
    demand(not both, f"the app was told 500 for effects {both}, which were then called again and applied")


@case("O114", cores=1)
def after_a_failed_turn_with_one_host_in_range():
    effects(fails=1, in_range=1)


@case("O114", cores=1)
def control():
    effects(fails=0, in_range=1)

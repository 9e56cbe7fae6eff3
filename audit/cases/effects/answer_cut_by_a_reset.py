"""An answer whose connection is reset half way is no answer. The call must be made again."""

import socket
import struct
import threading
import time

from harness import Cluster, apps, case, demand

APP = f"""(module {apps.IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (memory 2) (data (i32.const 16) "/x")
 (func (export "statite_input") (param i32 i32) (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 0) (i32.const 0))))
 (func (export "statite_answer") (param i64 i32 i32)
  (drop (call $send (i32.const 0) (i32.const 1024) (call $payload (i32.const 1024) (i32.const 65536))))))"""
ANSWER = b"torque 1250"


def answers(head):
    cluster = Cluster()
    listener = socket.create_server((cluster.ground_ip, 7200))

    def serve():
        is_first = True
        while True:
            with listener.accept()[0] as call:
                call.recv(65536)
                call.sendall(head + (ANSWER[:-2] if is_first else ANSWER))
                time.sleep(0.1)
                if is_first:
                    call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                is_first = False

    threading.Thread(target=serve, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "http://{cluster.ground_ip}:7200"'))
    got = client.must_be_answered(b"go")
    demand(got == ANSWER, f"the app was given {got} for {ANSWER}")


@case("O33")
def without_a_length():
    """As Python's http.server answers by default."""
    answers(b"HTTP/1.0 200 OK\r\n\r\n")

"""A source that has handed over sends no request, even if it was connecting to the service at the fence."""

import contextlib
import re
import socket
import threading
import time

from harness import Cluster, apps, case, demand, need, say, wait_for
from rejected_effect_is_called_again import APP
from slow_handshake_wedges_effects import certify


def effects(hand_over, longest_handshake=10):
    cluster, requests, applied, first = Cluster(start=False), [], [], threading.Event()
    overtaken = threading.Event()
    context, listener = certify(cluster), socket.create_server((cluster.ground_ip, 7200))
    cluster.start(*cluster.hosts, *cluster.terminals)

    def serve(plain, is_first):
        """The first handshake waits for two requests, of which the first meets an error. Keys are honoured, and terms ignored."""
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if is_first:
            first.set()
            overtaken.wait(longest_handshake)
        with contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as call, call.makefile("rb") as lines:
            while head := b"".join(iter(lambda: lines.readline().strip(b"\r\n"), b"")).lower():
                lines.read(16)
                term, effect = (int(re.search(rb"statite-%s: (\d+)" % name, head)[1]) for name in (b"term", b"effect"))
                requests.append((term, effect, round(time.time() % 100, 3)))
                if len(requests) > 1 and effect not in applied:
                    applied.append(effect)
                call.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (200 if len(requests) > 1 else 500))
                if len(requests) > 1:
                    overtaken.set()

    def accept():
        while True:
            threading.Thread(target=serve, args=[listener.accept()[0], not first.is_set()], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    _, client = cluster.serve("s", apps.from_text(APP, f'service = "https://{cluster.ground_ip}:7200"'))
    time.sleep(1)
    client.send(b"effect", b"effect")
    need(first.wait(10), "no call came")
    hand_over(cluster, client)
    wait_for(lambda: client.output_count == 2, "the answers")
    time.sleep(1)
    statuses = [int.from_bytes(each[8:], "little") for each in client.outputs()]
    say("requests by term, effect and time:", requests, "applied:", applied, "the app was told:", statuses)
    terms = [term for term, *_ in requests]
    demand(terms == sorted(terms), f"an old term sent after a later one: {requests}. The app was told {statuses}, and {applied} were applied")


@case("O115", cores=1)
def at_a_planned_handover():
    """This shows it only if the command takes less than a lease."""
    effects(lambda cluster, client: cluster.operate("session", "move", "s"))


@case("O115", cores=1)
def at_the_fence_after_a_failed_turn():
    effects(lambda cluster, client: client.send(b"!"))


@case("O115", cores=1)
def control():
    effects(lambda cluster, client: None, longest_handshake=0.2)

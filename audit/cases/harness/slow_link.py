"""A headset's one radio, at the least rate that docs/terminal-protocol.md promises. It serves any number of stations."""

import contextlib
import queue
import socket
import threading
import time

from .cluster import Cluster
from .headset import Radio

HEADERS = 40


class Air:
    """One direction. All connections take turns in it, a packet at a time."""

    bytes_a_second, packet_bytes = 3000, 1400

    def __init__(self) -> None:
        self.lock, self.free_at = threading.Lock(), 0.0

    def carry(self, packet: bytes) -> None:
        with self.lock:
            due = self.free_at = max(self.free_at, time.time()) + (len(packet) + HEADERS) / self.bytes_a_second
        time.sleep(max(0, due - time.time()))


class SlowRadio(Radio):
    def __init__(self, cluster: Cluster, port: int, up_and_down: tuple[Air, Air]) -> None:
        self.up_and_down = up_and_down
        super().__init__(cluster, port)

    def take(self, source: socket.socket, in_flight: queue.Queue[tuple[float, bytes]], is_down: bool, fades: int) -> None:
        packet, is_first = b"-", True
        # Packets pile up only once the connection has been reset, and it then takes no more of the link.
        while packet and fades == self.fades and in_flight.qsize() < 3:
            packet = b""
            with contextlib.suppress(OSError):
                packet = source.recv(self.up_and_down[is_down].packet_bytes)
            self.count(packet, is_first and not is_down)
            self.up_and_down[is_down].carry(packet)
            in_flight.put((time.time() + self.delay_down_s * is_down, packet))
            is_first = False

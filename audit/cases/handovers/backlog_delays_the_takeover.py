"""A headset that connects again with a backlog must have it saved as it arrives, and not only once all of it has."""

import contextlib
import socket
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, in_background

BYTES_A_SECOND_UP = 250_000


class Uplink:
    """2 Mbit/s on the way up, with no loss."""

    def __init__(self, cluster):
        self.address, self.terminal, self.open = (cluster.ground_ip, 7250), cluster.address("t0"), []
        listener = socket.create_server(self.address)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 15)
        in_background(self.accept, listener)

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.create_connection(self.terminal)
            self.open += [near, far]
            in_background(self.carry, near, far, BYTES_A_SECOND_UP)
            in_background(self.carry, far, near, 1e9)

    def carry(self, source, target, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                time.sleep(len(data) / rate)
                target.sendall(data)

    def drop(self):
        while self.open:
            with contextlib.suppress(OSError), self.open.pop() as each:
                each.shutdown(socket.SHUT_RDWR)


def uploads(inputs, drops):
    cluster = Cluster()
    session, link = cluster.create("s", apps.echo()), Uplink(cluster)
    headset = Headset(link, cluster.token(session))
    headset.send("hello")
    wait_for(lambda: headset.acknowledged == 1, "service")
    for _ in range(inputs):
        headset.send("x" * 30_000)
    wait_for(lambda: headset.offered == inputs + 1 and headset.acknowledged > 1, "the upload to begin")
    progress = []
    for _ in range(5):
        if drops:
            link.drop()
        wait(lambda: headset.acknowledged == headset.offered, 10)
        progress.append(headset.acknowledged)
    say(progress)
    demand(headset.acknowledged == headset.offered, f"acknowledged after each 10 s: {progress}, of {headset.offered}")


@case("H26", seconds=55)
def the_link_drops_every_ten_seconds():
    """4.5 MB take 18 s."""
    uploads(150, drops=True)


@case("H26", seconds=25)
def control():
    uploads(150, drops=False)


@case("H26", seconds=15)
def control_with_a_short_backlog():
    uploads(50, drops=True)

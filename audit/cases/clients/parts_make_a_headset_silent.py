"""The project's headset downloads three outputs of 64 KiB over a steady link of 32 kbit/s, and the session is closed meanwhile.

docs/sessions.md: a close waits for its clients to take their outputs. This one never stops taking them.
"""

import queue
import socket
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, in_background
from second_address_leaves_a_sound_link import SharedRadio

BYTES_A_SECOND = 4000


class RadioWithAShortQueue(SharedRadio):
    """What it has yet to carry stays with the terminal."""

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.socket()
            self.kept_open += [near, far]
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
            far.connect(self.terminal)
            for source, target in ((near, far), (far, near)):
                in_flight = queue.Queue()
                in_background(self.take, source, in_flight, source is far, self.fades)
                in_background(self.deliver, in_flight, target, self.fades)


def close_during_a_download(outputs, size):
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.probe())
    radio = RadioWithAShortQueue(cluster, "farm/1", BYTES_A_SECOND)
    headset = Headset(radio, cluster.token(session, 1))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    sender.must_be_served(apps.broadcast(outputs, size))
    began, closing = time.time(), cluster.operate_in_background("session", "close", session, "--wait", "60s")
    wait(lambda: closing.poll() is not None, 20)
    say(f"after {time.time() - began:.0f} s the close has status {closing.poll()}: {headset}")
    wait(lambda: headset.ending, 70)
    say(f"{headset}, after {headset.departures} changes of connection and the refusals {headset.refusals}")
    demand((headset.outputs, headset.ending) == (1 + outputs, "closed"), f"a headset on a sound link lost outputs: {headset}")


@case("O1440", seconds=60)
def with_large_outputs():
    close_during_a_download(3, 65536)


@case("O1440", seconds=40)
def control():
    close_during_a_download(64, 2048)

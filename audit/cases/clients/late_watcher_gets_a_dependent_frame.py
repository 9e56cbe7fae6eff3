"""docs/live-data.md: "Mark every frame but the key frames so, and all that arrives can be decoded." An expert first joins
between two key frames."""

import struct
import time

from harness import case, demand, wait_for
from live_data import VIDEO, Viewer, start


def frame(number, is_key):
    return struct.pack("c??Id", b"V", True, is_key, number, time.time())


def watch(joins_first):
    cluster, session = start()
    technician, number = cluster.client(session), 0
    if not joins_first:
        technician.must_be_served(frame(0, is_key=True))
    expert = Viewer(cluster.address("t0"), cluster.token(session, 1), tracks=[VIDEO])
    wait_for(expert.texts, "the expert to be served")

    def film():
        nonlocal number
        number += 1
        technician.must_be_served(frame(number, is_key=number % 20 == int(joins_first)))
        return expert.events["frame"]

    *_, first, is_key, _ = wait_for(film, "a frame", every=0.05)[0]
    demand(is_key, f"the expert's first frame, {first}, depends on one that it never had")


@case("O1985", cores=1)
def between_two_key_frames():
    watch(joins_first=False)


@case("O1985", cores=1)
def control():
    watch(joins_first=True)

"""A headset that takes every output as it comes must not be dropped because it has a backlog of inputs to send."""

import contextlib
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, Radio

# From the first joining on, it broadcasts 50 kB every 50 ms: 8 Mbit/s.
APP = f"""(module {apps.TIMER_IMPORTS}
 (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32))) (memory 1)
 (func $again (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 50000000)))))
 (func (export "statite_joined") (param i32) (call $again))
 (func (export "statite_input") (param i32 i32))
 (func (export "statite_timer") (param i64) (drop (call $broadcast (i32.const 0) (i32.const 50000))) (call $again)))"""


class ThinWayUp(Radio):
    """1.5 Mbit/s up, and no limit down."""

    bytes_a_second_up = 187_500

    def take(self, source, in_flight, is_down, fades):
        if is_down:
            return super().take(source, in_flight, is_down, fades)
        data = True
        while data:
            data = b""
            with contextlib.suppress(OSError):
                data = source.recv(4096)
            in_flight.put((0, data))
            time.sleep(len(data) / self.bytes_a_second_up)


class ThinnerWayUp(ThinWayUp):
    bytes_a_second_up = 31_250


def return_with_a_backlog(link):
    cluster = Cluster()
    session = cluster.create("s", apps.from_text(APP, "clock = true\ntimers = true"))
    cluster.wait_until_whole(session)
    headset = Headset(radio := link(cluster), cluster.token(session))
    wait_for(lambda: headset.outputs, "the first output")
    radio.fade()
    time.sleep(2.5)
    for _ in range(160):
        headset.send("x" * 50_000)
    wait_for(lambda: headset.offered == 160, "the backlog")
    radio.is_faded = False
    wait(lambda: headset.acknowledged == 160 or headset.ending, 90)
    say(headset)
    return headset


def uploads(link):
    headset = return_with_a_backlog(link)
    demand(headset.acknowledged == 160 and not headset.ending, f"it took every output at once: {headset}")


@case("O136", seconds=50)
def on_a_thin_way_up():
    uploads(ThinWayUp)


@case("O136", seconds=100)
def behind_the_kernels_buffer():
    """The backlog needs minutes, so the client need only last."""
    headset = return_with_a_backlog(ThinnerWayUp)
    demand(headset.acknowledged >= 20 and not headset.ending, f"it took every output at once: {headset}")


@case("O136", seconds=50)
def control():
    uploads(Radio)

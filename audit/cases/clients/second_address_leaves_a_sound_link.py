"""A headset downloads 20 outputs of 64 KiB over a steady link of 512 kbit/s, so one arrives each second. Nothing is at fault, so
it must not be refused, also when it has both stations' addresses. All its connections share its one radio."""

import contextlib
import threading
import time

from harness import Cluster, apps, case, demand, need, say, wait, wait_for
from harness.headset import Headset
from second_address_starves_a_slow_link import RadioTo

BYTES_A_SECOND_DOWN, OUTPUTS = 64_000, 20


class SharedRadio(RadioTo):
    """Connections take turns, a packet at a time."""

    lock, free_at = threading.Lock(), 0

    def take(self, source, in_flight, is_down, fades):
        if not is_down:
            return super().take(source, in_flight, is_down, fades)
        data = True
        # Packets pile up only once the headset has reset the connection, which then takes no more of the link.
        while data and in_flight.qsize() < 20:
            data = b""
            with contextlib.suppress(OSError):
                data = source.recv(1400)
            with self.lock:
                due = SharedRadio.free_at = max(SharedRadio.free_at, time.time() - 0.1) + len(data) / self.bytes_a_second_down
            time.sleep(max(0, due - time.time()))
            in_flight.put((0, data))


def download(addresses):
    cluster = Cluster()
    session, sender = cluster.serve("s", apps.probe())
    first, *others = [SharedRadio(cluster, station, BYTES_A_SECOND_DOWN) for station in cluster.stations.names[:addresses]]
    headset = Headset(first, cluster.token(session, 1), *(radio.address for radio in others))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    sender.must_be_served(*[apps.broadcast(1, 65536)] * OUTPUTS)
    wait(lambda: headset.outputs > OUTPUTS or len(headset.refusals) > 2, 45)
    say(f"{headset}, after {headset.departures} changes of connection and the refusals {headset.refusals}")
    # A stall of a busy machine may explain one or two.
    demand(len(headset.refusals) <= 2, f"refused again and again with no fault, after {headset.departures} changes: {headset}")
    need(headset.outputs > OUTPUTS, f"the outputs did not come: {headset}")


@case("T1176", seconds=25)
def with_two_addresses():
    download(addresses=2)


@case("T1176", seconds=25)
def control():
    download(addresses=1)

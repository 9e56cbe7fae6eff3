"""A headset with both stations' addresses and a way up of 24 kbit/s loses a connection while 30 kB of small inputs wait.

Each new connection sends some of them at once, and is served only when the pong behind them arrives. Hosts and stations are
well, so the headset must be served again, as it is with one address.
"""

import contextlib
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset
from second_address_starves_a_slow_link import RadioTo

BYTES_A_SECOND_UP, INPUTS = 3_000, 30


class SlowWayUp(RadioTo):
    def take(self, source, in_flight, is_down, fades):
        if is_down:
            return super().take(source, in_flight, is_down, fades)
        data = True
        while data:
            data = b""
            with contextlib.suppress(OSError):
                data = source.recv(500)
            time.sleep(len(data) / BYTES_A_SECOND_UP)
            in_flight.put((0, data))


def lose_a_connection(addresses):
    cluster = Cluster()
    session = cluster.create("s", apps.echo())
    cluster.wait_until_whole(session)
    first, *others = [SlowWayUp(cluster, station, None) for station in cluster.stations.names[:addresses]]
    headset = Headset(first, cluster.token(session), *(radio.address for radio in others))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    for radio in first, *others:
        radio.fade()
        radio.is_faded = False
    for _ in range(INPUTS):
        headset.send("x" * 1000)
    is_saved = wait(lambda: headset.acknowledged == 1 + INPUTS, 40)
    say(f"{headset}, after {headset.departures} changes of connection and the refusals {headset.refusals}")
    demand(is_saved, f"not saved after 40 s and {headset.departures} changes of connection: {headset}")


@case("H1174", seconds=45)
def with_two_addresses():
    lose_a_connection(addresses=2)


@case("H1174", seconds=20)
def control():
    lose_a_connection(addresses=1)

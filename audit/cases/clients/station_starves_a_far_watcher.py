"""docs/live-data.md: a transient output is dropped only once it has waited 0.4 s for a link.

The link has no limit and no loss, and a round trip of 0.2 s from the start. The app sends 1.7 Mbit/s, and a watcher at a
station must get that. A little jitter makes the station's word of release late on any machine.
"""

import itertools

from forwarder import FIRST_HOST, FIRST_STATION

from harness import Cluster, apps, case, demand, say, wait_for
from harness.drivers import DRIVERS, Driver

# From its first input on, it broadcasts 30 pictures of 7,000 bytes a second. None depends on another.
CAMERA = f"""(module {apps.TIMER_IMPORTS}
 (import "statite_v1" "broadcast_transient" (func $show (param i32 i32 i32 i32) (result i32)))
 (memory (export "memory") 1)
 (func $picture (export "statite_timer") (param i64)
  (drop (call $show (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 7000)))
  (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 33000000)))))
 (func (export "statite_input") (param i32 i32) (call $picture (i64.const 1))))"""
FIRST, LAST = 150, 750


def watch(*, stations_are_linked: bool) -> None:
    cluster = Cluster(has_network=True, start=False, terminals=0)
    cluster.stations.join_network()
    if not stations_are_linked:
        for place, name in enumerate(cluster.stations.names):
            cluster.stations.flags[name] += ["--link-to", f"{2 - place}={cluster.ground_ip}:7460"]
    cluster.start(*cluster.hosts)
    session = cluster.create("job", apps.from_text(CAMERA, "clock = true\ntimers = true"))
    cluster.wait_until_whole(session)
    token = cluster.token(session)
    up = list(itertools.product((FIRST_STATION, FIRST_STATION + 1), (FIRST_HOST + host for host in cluster.hosts)))
    cluster.network.impose(up + [link[::-1] for link in up], hold_s=0.1, jitter_s=0.008)
    watcher = Driver(DRIVERS["javascript"], ["ws://{}:{}/v1/session".format(*cluster.address("farm/1"))], token)
    watcher.send(b"start")
    numbers = lambda: [int(words[1]) for words in watcher.said("transient")]
    wait_for(lambda: max(numbers(), default=0) > LAST, "the pictures", every=0.5)
    got = sum(FIRST < number <= LAST for number in numbers())
    say(f"the watcher got {got} of {LAST - FIRST} pictures")
    demand(got > 0.9 * (LAST - FIRST), f"the watcher got only {got} of {LAST - FIRST} pictures")


@case("T3320", seconds=30, cores=1)
def at_a_station() -> None:
    watch(stations_are_linked=True)


@case("T3320", seconds=30, cores=1)
def control() -> None:
    """Stations that cannot hear each other release nothing that is sent ahead."""
    watch(stations_are_linked=False)

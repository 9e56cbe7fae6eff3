"""A headset that has two addresses goes to the second when the first fails. It reports no refusal, and loses nothing."""

import time

from forwarder import FIRST_HOST, FIRST_TERMINAL

from harness import Cluster, apps, case, demand, machine, say, wait, wait_for
from harness.headset import Headset, Radio


def start_terminals(cluster):
    """Each dials hosts from an address of its own, so that the network can cut it off alone."""
    for number, name in enumerate(("t0", "t1")):
        address, bind = cluster.address(name), f"127.{cluster.net}.0.{FIRST_TERMINAL + number}"
        cluster.spawn(name, "terminal", "--cluster", cluster.file, "--listen", "{}:{}".format(*address), "--bind", bind)
        wait_for(lambda address=address: machine.is_listening(address), f"{name} to start")


def survives(fault, departures=1):
    cluster = Cluster(terminals=0, has_network=True)
    start_terminals(cluster)
    session = cluster.create("s", apps.echo())
    cluster.wait_until_whole(session)
    radio = Radio(cluster)
    busy, idle = both = [Headset(radio, cluster.token(session, number), cluster.address("t1")) for number in (0, 1)]
    busy.stream(200, "telemetry")
    idle.send("hello")
    wait_for(lambda: busy.outputs > 400 and idle.outputs, "service")
    before = [(len(it.refusals), it.departures) for it in both]

    fault(cluster, radio, session)
    began, offered = time.time(), busy.offered
    wait(lambda: busy.acknowledged > offered + 20, 10, every=0.005)
    say(f"new inputs were acknowledged after {time.time() - began:.2f} s")
    time.sleep(3)
    if "t0" in cluster.processes:
        cluster.thaw("t0")
    cluster.network.impose(links_up(cluster) + links_down(cluster))
    time.sleep(2)
    for headset in both:
        headset.send("the last")
    wait_for(lambda: idle.offered == 2, "the last inputs")
    for headset, (refusals, earlier) in zip(both, before, strict=True):
        is_whole = wait(lambda it=headset: it.offered == it.acknowledged == it.outputs, 10)
        demand(is_whole and not headset.ending, str(headset))
        demand(len(headset.refusals) == refusals, f"it reported {headset.refusals}")
        demand(headset.departures == earlier + departures, f"it left a terminal {headset.departures - earlier} times")


def links_up(cluster):
    return [(FIRST_TERMINAL, FIRST_HOST + host) for host in cluster.hosts]


def links_down(cluster):
    return [link[::-1] for link in links_up(cluster)]


@case("O180", seconds=20)
def the_first_is_killed():
    survives(lambda cluster, *_: cluster.kill("t0"))


@case("O180", seconds=20)
def the_first_is_frozen():
    survives(lambda cluster, *_: cluster.freeze("t0"))


@case("O180", seconds=20)
def the_way_to_the_first_fades():
    survives(lambda _, radio, __: radio.fade())


@case("O180", seconds=20)
def no_host_hears_the_first():
    survives(lambda cluster, *_: cluster.network.impose(links_up(cluster), loss=1))


@case("O180", seconds=20)
def the_first_hears_no_host():
    survives(lambda cluster, *_: cluster.network.impose(links_down(cluster), loss=1))


@case("O180", seconds=20)
def control_it_stays_when_the_source_is_killed():
    survives(lambda cluster, _, session: cluster.kill(cluster.show(session)["source"]), departures=0)

"""A session's only client confirms all that it gets and is never away, so it must not be dropped for connecting again."""

import socket
import time

import command_outruns_its_client
from harness import Cluster, apps, case, demand, wait, wait_for, machine
from harness.headset import Headset, Radio

OUTPUTS, SOURCE = 16 * 64, command_outruns_its_client.SOURCE.replace("n < 40", "n < 64")


def downloads(resets, sync_ms, bytes_a_second=500e3, every=1):
    cluster = Cluster(start=False)
    cluster.environment = {"LD_PRELOAD": machine.library("sync_takes_time"), "SYNC_MS": str(sync_ms)}
    cluster.start(*cluster.hosts, *cluster.terminals)
    radio, session = Radio(cluster), cluster.create("s", apps.command(SOURCE))
    cluster.wait_until_whole(session)
    radio.bytes_a_second_down = bytes_a_second
    headset = Headset(radio, cluster.token(session))
    headset.send("dump\n")
    wait_for(lambda: headset.outputs, "the first output")
    for _ in range(resets or 8):
        time.sleep(every)
        if headset.ending:
            break
        if resets:
            radio.kept_open[-2].shutdown(socket.SHUT_RDWR)
    radio.bytes_a_second_down = None
    wait(lambda: headset.outputs >= OUTPUTS or headset.ending, 60)
    demand(headset.outputs == OUTPUTS, f"it confirmed every output at once, and got too few of {OUTPUTS}: {headset}")


@case("O135", seconds=20)
def resets_with_syncs_of_10_ms():
    downloads(20, 10)


@case("O135", seconds=20)
def resets_with_instant_syncs():
    downloads(20, 0)


@case("O135", seconds=20)
def control():
    downloads(0, 10)

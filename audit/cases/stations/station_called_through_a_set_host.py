"""Hosts that have just set still believe that the stations are connected to them. Commands must reach those through others."""

import time

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, need, sky_of, sleep_until

SETS_AT_S = 10


def create_after_a_plane_has_set(loss, scheduled_s=SETS_AT_S):
    setting = range(4)
    cluster = Cluster(7, sky_of([(-10, scheduled_s)] * 4 + [(-10, 100_000)] * 3), start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts)
    app = apps.notes()
    cluster.create("before", app)
    need(time.time() < cluster.epoch + SETS_AT_S, "the set-up took too long")
    sleep_until(cluster.epoch + SETS_AT_S - 0.2)
    links = [(FIRST_HOST + host, FIRST_STATION + index) for host in setting for index in range(2)]
    cluster.network.impose(links + [link[::-1] for link in links], loss=loss)
    time.sleep(0.5)
    commands = [cluster.operate_in_background("session", "create", f"after-{count}", "--app", app) for count in range(16)]
    failed = sum(command.wait() != 0 for command in commands)
    errors = [line for line in cluster.log("operator").splitlines() if "Created" not in line]
    demand(not failed, f"with both stations up, {failed} of {len(commands)} creations failed: {errors[:1]}")


@case("O203", seconds=25)
def control():
    create_after_a_plane_has_set(loss=0)


@case("O203", seconds=25)
def with_its_links_gone():
    create_after_a_plane_has_set(loss=1)


@case("O203", seconds=25)
def with_its_links_gone_while_it_is_in_range():
    create_after_a_plane_has_set(loss=1, scheduled_s=100_000)

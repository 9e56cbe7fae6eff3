"""A power cut that harms no disk needs no operator. Of three stations, one is revoked while another is down. The session runs on
for seconds, so all that the revoked one had noted is at the third."""

import time

from harness import Cluster, apps, case, demand


def power_cut(is_down_meanwhile):
    cluster = Cluster(stations=3)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    stations.kill("farm/2", *["farm/3"] * is_down_meanwhile)
    stations.revoke("farm/2")
    for _ in range(5):
        client.must_be_answered(apps.note("after the revocation"))
        time.sleep(1)
    cluster.kill(*cluster.hosts)
    stations.kill(*stations.processes)
    stations.start("farm/1", "farm/3")
    cluster.start(*cluster.hosts)
    demand(client.is_served(15), f"no disk was harmed, and the session waits for {cluster.show(session).get('waits_for')}")


@case("R1223", seconds=30)
def until_the_power_cut():
    power_cut(is_down_meanwhile=True)


@case("R1223", seconds=20)
def control():
    power_cut(is_down_meanwhile=False)

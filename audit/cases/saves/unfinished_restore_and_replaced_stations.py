"""A restore that never ran must not stop its original at a power cut, although the site's stations have since been replaced
one at a time, as docs/stations.md says. No disk is harmed."""

import time

import unfinished_restore_stops_its_original as earlier
from harness import case, demand


def cut_again(replacements):
    cluster, power, session, client = earlier.suspended_and_cut(is_restoring=True)
    cluster.operate("session", "resume", session)
    for old, new in replacements.items():
        cluster.operate("cluster", "revoke", "station", old)
        cluster.stations.kill(old)
        cluster.stations.add(new)
        time.sleep(4)
        client.must_be_served()
    stations = list(cluster.stations.processes)
    power.cut(cluster.hosts, stations)
    cluster.stations.start(*stations)
    cluster.start(*cluster.hosts)
    demand(client.is_served(15), f"it did not reopen, and waits for {cluster.show(session).get('waits_for')}")


@case("R1229", seconds=40)
def both_in_turn():
    cut_again({"farm/1": "farm/3", "farm/2": "farm/4"})


@case("R1229", seconds=25)
def control():
    cut_again({"farm/1": "farm/3"})

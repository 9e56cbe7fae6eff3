"""A restore that never ran must not stop its original at a power cut, although one station has had a new disk since."""

import time

import unfinished_restore_stops_its_original as earlier
from harness import case, demand


def cut_again(empties):
    cluster, power, session, client = earlier.suspended_and_cut(is_restoring=True)
    cluster.operate("session", "resume", session)
    client.must_be_served()
    cluster.stations.restart("farm/2", emptied=empties)
    time.sleep(4)
    cluster.attempt("status")
    client.must_be_served()
    earlier.cut_the_power(cluster, power)
    demand(client.is_served(20), f"it did not reopen, and waits for {cluster.show(session).get('waits_for')}")


@case("R1102", seconds=45)
def at_the_next_power_cut():
    cut_again(empties=True)


@case("R1102", seconds=25)
def control():
    cut_again(empties=False)

"""A close is final once it succeeds. It is tried while one station is down, and the other is put back with the hosts."""

import shutil

import closed_session_serves_again as earlier
from harness import Cluster, case, demand


def close_while_a_station_is_down(is_old, flags=()):
    cluster = Cluster()
    stations, (session, visitor) = cluster.stations, earlier.back_up(cluster)
    stations.back_up()
    stations.kill("farm/2")
    if cluster.attempt("session", "close", session, *flags).status:
        demand(cluster.attempt("session", "close", session, *flags).status, "a repeat succeeded with the station still down")
        stations.start("farm/2")
        cluster.operate("session", "close", session, *flags)
    if is_old:
        stations.kill("farm/1")
        shutil.rmtree(stations.data("farm/1"))
        stations.file("farm/1", "backup").rename(stations.data("farm/1"))
    earlier.put_back(cluster, emptied=())
    visitor.come_back()
    demand(not visitor.is_served(12), "the closed session serves again, and no operator was asked")


@case("O1228", seconds=25)
def with_the_hosts():
    return close_while_a_station_is_down(is_old=True)


@case("O1228", seconds=25)
def after_a_forced_close():
    return close_while_a_station_is_down(is_old=True, flags=["--force"])


@case("O1228", seconds=25)
def control():
    return close_while_a_station_is_down(is_old=False)

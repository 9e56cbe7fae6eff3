"""A close is final. One station recorded it while the other was down, and then goes back to an old disk with the hosts."""

import shutil

import closed_session_serves_again as earlier
from harness import Cluster, case, demand, expected_to_fail


def close_while_a_station_is_down(is_old):
    cluster = Cluster()
    stations, (session, visitor) = cluster.stations, earlier.back_up(cluster)
    stations.back_up()
    stations.kill("farm/2")
    if cluster.attempt("session", "close", session).status:
        return "the close was refused"
    if is_old:
        stations.kill("farm/1")
        shutil.rmtree(stations.data("farm/1"))
        stations.file("farm/1", "backup").rename(stations.data("farm/1"))
    earlier.put_back(cluster, emptied=())
    visitor.come_back()
    demand(not visitor.is_served(12), "the closed session serves again, and no operator was asked")


@case("O1228", seconds=25)
@expected_to_fail("the closed session serves again")
def with_the_hosts():
    return close_while_a_station_is_down(is_old=True)


@case("O1228", seconds=25)
def control():
    return close_while_a_station_is_down(is_old=False)

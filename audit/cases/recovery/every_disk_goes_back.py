"""Every host and both stations are put back to backups, and the only client that saw more stays away.

All their bytes are then as after a power cut at the time of the backups, from which promise 17 has a session reopen by itself.
"""

from harness import Cluster, apps, case, expected_to_fail
from one_station_hides_a_rollback import back_up, begin, judge, put_back


def recover(stations_go_back):
    cluster = Cluster()
    headset, visitor = begin(cluster)
    # The stations' backups come first, so that they hold no mark beyond the hosts'.
    cluster.stations.back_up()
    headset.must_be_answered(apps.note("second"))
    back_up(cluster, *cluster.hosts)
    headset.must_be_answered(*(apps.note(str(number)) for number in range(20)))
    headset.leave()
    cluster.kill(*cluster.hosts)
    put_back(cluster, *cluster.hosts)
    if stations_go_back:
        cluster.stations.forget()
    cluster.start(*cluster.hosts)
    return judge(cluster, headset, visitor)


@case("R2990")
@expected_to_fail("nobody accepted a loss")
def with_the_stations():
    return recover(stations_go_back=True)


@case("R2990", seconds=20)
def control():
    return recover(stations_go_back=False)

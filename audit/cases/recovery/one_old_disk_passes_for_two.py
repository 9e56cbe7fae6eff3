"""Only ONE host's disk is put back, with the stations'. A second host is emptied or revoked, and the third lost power first.

The two logs that are left agree with the stations, whose restart is all that gives them away.
"""

from harness import Cluster, apps, case, say
from one_station_hides_a_rollback import back_up, begin, judge, put_back


def recover(is_revoked=False, stations_go_back=True):
    cluster = Cluster()
    headset, visitor = begin(cluster)
    last = headset.source
    first, old = (host for host in cluster.hosts if host != last)
    back_up(cluster, old)
    cluster.stations.back_up()
    # With the other follower frozen, this is on the first one's disk, which then reaches the backups' marks.
    cluster.freeze(old)
    headset.must_be_answered(apps.note("second"))
    cluster.thaw(old)
    cluster.kill(first)
    headset.must_be_answered(*(apps.note(str(number)) for number in range(20)))
    headset.leave()
    cluster.kill(old, last)
    put_back(cluster, old)
    if stations_go_back:
        cluster.stations.forget()
    if is_revoked:
        cluster.start(first, old)
        say(cluster.attempt("cluster", "revoke", "host", last).text)
    else:
        cluster.empty(last)
        cluster.start(*cluster.hosts)
    return judge(cluster, headset, visitor)


@case("R1560", seconds=20)
def another_is_emptied():
    return recover()


@case("R1560", seconds=20)
def another_is_revoked():
    return recover(is_revoked=True)


@case("R1560", seconds=20)
def control():
    return recover(stations_go_back=False)

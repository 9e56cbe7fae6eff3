"""A station on an old disk must hear from the other before it notes, also if that disk is from when it was the only one."""

import json
import shutil
import time

from harness import Cluster, apps, case, demand, need


def check(is_from_before_the_second):
    cluster = Cluster(6, stations=1)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("before the close"))
    if is_from_before_the_second:
        stations.back_up()
    stations.add("farm/2")
    # Every source notes at every station each second.
    time.sleep(3)
    if not is_from_before_the_second:
        stations.back_up()
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)

    stations.kill(*stations.names)
    shutil.rmtree(stations.data("farm/1"))
    stations.file("farm/1", "backup").rename(stations.data("farm/1"))
    stations.start("farm/1")
    # Hosts repeat a station's word of a close for 3 s. The station learns of the other from them meanwhile.
    time.sleep(4)
    cluster.thaw(*crew)
    visitor = cluster.client(session, 1, token=token)
    demand(not visitor.is_served(15, apps.note("after the close")), "the closed session serves again")


@case("O1222", seconds=35)
def on_a_disk_from_that_time():
    check(is_from_before_the_second=True)


@case("O1222", seconds=35)
def control():
    check(is_from_before_the_second=False)

"""A session that both stations have recorded as closed by force shows nothing more, although one of them is then put back
on a disk from before the close, and the other is down when the crew returns."""

import json
import shutil
import time

from harness import Cluster, apps, case, demand, need


def check(is_old, together_s):
    """`together_s` is how long the station runs beside the other after its restart. Its disk is empty unless it `is_old`."""
    cluster = Cluster(6)
    stations = cluster.stations
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("before the close"))
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.freeze(*crew)
    stations.back_up()
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)

    stations.kill(*(["farm/1"] if together_s else stations.names))
    shutil.rmtree(stations.data("farm/1"))
    if is_old:
        stations.file("farm/1", "backup").rename(stations.data("farm/1"))
    stations.start("farm/1")
    if together_s:
        time.sleep(together_s)
        stations.kill("farm/2")
    # Hosts repeat a station's word of a close for 3 s.
    time.sleep(4)
    cluster.thaw(*crew)
    visitor = cluster.client(session, 1, token=token)
    demand(not visitor.is_served(15, apps.note("after the close")), "the closed session serves again")


@case("O902", seconds=35)
def after_it_has_run_beside_the_other():
    check(is_old=True, together_s=5)


@case("O902", seconds=30)
def when_it_starts_alone():
    check(is_old=True, together_s=0)


@case("O902", seconds=30)
def when_it_starts_alone_on_an_empty_disk():
    check(is_old=False, together_s=0)

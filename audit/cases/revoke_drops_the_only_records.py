"""`revoke station` must refuse a station that answers and whose records no other station has. Here the other one is down, to have
its disk replaced. A session that both had recorded as closed by force must not serve again."""

import json
import shutil
import time

from harness import Cluster, Service, apps, case, demand, expected_to_fail, need, say, wait


def check(is_back_first):
    cluster = Cluster(9)
    stations, service, saved = cluster.stations, Service(cluster), cluster.directory / "saved"
    session, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served(b"before the save")
    cluster.operate("session", "save", session, "--out", saved)
    crew, token = list(cluster.members(session)), cluster.token(session, 1)
    cluster.freeze(*crew)
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)
    copys_client = cluster.client(json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["id"])

    stations.kill("farm/1")
    shutil.rmtree(stations.data("farm/1"))
    if is_back_first:
        stations.start("farm/1")
    revoked = cluster.attempt("cluster", "revoke", "station", "farm/2")
    say(revoked.status, revoked.text)
    if not is_back_first:
        stations.start("farm/1")
    # Hosts repeat a station's word of a close for 3 s.
    time.sleep(4)

    cluster.thaw(*crew)
    other = cluster.client(session, 1, token=token)
    other.stream(20, b"E")
    wait(lambda: other.acknowledged and service.applied(session), 12)
    copys_client.must_be_served(b"E")
    demand(
        not other.acknowledged and not service.applied(session),
        f"the closed session serves beside its copy, and has made {service.applied(session)} effects: {other}",
    )


@case("O1221", seconds=45)
@expected_to_fail("the closed session serves beside its copy")
def while_the_other_station_is_down():
    check(is_back_first=False)


@case("O1221", seconds=45)
def control():
    check(is_back_first=True)

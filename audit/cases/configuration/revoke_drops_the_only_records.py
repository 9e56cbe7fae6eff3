"""`revoke station` must refuse a station that answers and whose records no other station has. Here the other one is down, to have
its disk replaced. A session that both had recorded as closed by force must not serve again."""

import shutil
import time

from harness import Cluster, apps, case, demand, need, originals, say


def check(is_back_first):
    cluster = Cluster(9)
    stations, original = cluster.stations, originals.FrozenOriginal(cluster)
    originals.close_by_force(cluster, original.session)
    copys_client = originals.restore(cluster, "job")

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

    cluster.thaw(*original.crew)
    original.must_not_serve_beside(copys_client, 12)


@case("O1221", seconds=45)
def while_the_other_station_is_down():
    check(is_back_first=False)


@case("O1221", seconds=30)
def each_risk_needs_its_own_word():
    cluster = Cluster(stations=3)
    revoke = lambda *words: cluster.attempt("cluster", "revoke", "station", *words)
    cluster.stations.kill("farm/2", "farm/3")
    silent = revoke("farm/3", "--discard-records")
    demand(silent.status == 2 and "reach" in silent.text, f"a silent station: {silent.text}")
    cluster.stations.kill("farm/1")
    uncopied = revoke("farm/3", "--will-never-run")
    demand(uncopied.status == 2 and "copying" in uncopied.text, f"records that nobody has: {uncopied.text}")
    cluster.stations.revoke("farm/3")

    edited, text = cluster.directory / "edited.toml", cluster.file.read_text()
    need('["farm/3"]' in text, text)
    edited.write_text(text.replace('["farm/3"]', '["farm/2", "farm/3"]'))
    applied = cluster.attempt("cluster", "apply", edited)
    demand(applied.status == 2 and "may rely on" in applied.text, f"a revocation by an edit: {applied.text}")


@case("O1221", seconds=20)
def a_dead_station_is_replaced_as_documented():
    cluster = Cluster()
    _, client = cluster.serve("job", apps.notes())
    # Stations ask each other for their records every second.
    time.sleep(3)
    cluster.stations.kill("farm/2")
    revoked = cluster.attempt("cluster", "revoke", "station", "farm/2", "--will-never-run")
    demand(revoked.status == 0, revoked.text)
    cluster.stations.add("farm/3")
    demand(client.is_served(10), f"it is not served: {client}")


@case("O1221", seconds=45)
def control():
    check(is_back_first=True)

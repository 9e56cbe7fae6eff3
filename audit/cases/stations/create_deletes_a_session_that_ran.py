"""Promise 15: only an operator discards a session's acknowledged inputs. `create` must not.

Trigger: both stations go back to backups from between the session's naming and its first note, in a power cut. The hosts'
disks are current. Somebody then creates a session of the same name.
"""

import json

from harness import Cluster, apps, case, demand, machine, need, wait_for

NAME = "turbine"


@case("O2422", seconds=30)
def both_stations_are_from_its_founding() -> None:
    cluster, app = Cluster(start=False), apps.notes()
    # Slow syncs leave time for the backups.
    cluster.stations.environment = {"LD_PRELOAD": machine.library("sync_takes_time"), "SYNC_MS": "200"}
    cluster.start(*cluster.hosts, *cluster.terminals)
    first = cluster.operate_in_background("session", "create", NAME, "--app", app)

    def has_name(station: str) -> bool:
        return any(NAME.encode() in each.read_bytes() for each in cluster.stations.data(station).glob("*.records"))

    wait_for(lambda: all(map(has_name, cluster.stations.names)), "the stations to record the name", every=0.002)
    cluster.stations.back_up()
    need(first.wait() == 0, "the session was not created")
    session = cluster.show(NAME)["id"]
    client = cluster.client(session)
    client.must_be_served(apps.note("acknowledged"))
    client.is_away = True

    cluster.kill(*cluster.hosts, *cluster.terminals)
    cluster.stations.environment = {}
    cluster.stations.forget()
    cluster.start(*cluster.hosts)
    wait_for(lambda: "no station has a record" in (cluster.show(session).get("waits_for") or ""), "the recovery to stop", every=0.2)
    said = cluster.attempt("session", "create", NAME, "--app", app).text

    saved = machine.new_directory("saves") / "kept"
    save = cluster.attempt("session", "save", session, "--out", saved)
    demand(saved.exists() and any(saved.iterdir()), f"`create` deleted a session that had run. It said: {said}. Then: {save.text}")
    cluster.attempt("session", "close", session, "--force")
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", saved, "--json"))
    demand(restored["last_inputs"].get("0") == 1, f"the save lacks the input: {restored}")

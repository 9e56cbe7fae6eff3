"""`create` takes over a name only from a session that has never run, and only an operator discards acknowledged inputs.

Trigger: in a power cut, both stations go back to backups from the moment at which the session was named. The hosts' disks
are current, and they return first. Somebody then creates a session of the same name.
"""

import json
import signal

from harness import Cluster, apps, case, demand, machine, need, wait_for

NAME = "turbine"


def create_again() -> tuple[Cluster, str, machine.Result]:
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
    cluster.client(session).must_be_served(apps.note("acknowledged"))

    cluster.kill(*cluster.hosts, *cluster.terminals)
    cluster.stations.signal(signal.SIGSTOP, *cluster.stations.names)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "unconfirmed", "the crew to form again", every=0.2)
    cluster.stations.environment = {}
    cluster.stations.forget()
    wait_for(lambda: "no station has a record" in str(cluster.show(session).get("waits_for")), "the recovery to stop", every=0.2)
    return cluster, session, cluster.attempt("session", "create", NAME, "--app", app)


@case("O2422", seconds=20)
def it_keeps_its_name() -> None:
    _, _, create = create_again()
    demand(create.status != 0, f"`create` has closed a session that had run, and said: {create.text}")


@case("O2422", seconds=20)
def it_keeps_its_inputs() -> None:
    cluster, session, _ = create_again()
    saved = machine.new_directory("saves") / "kept"
    save = cluster.attempt("session", "save", session, "--out", saved)
    demand(saved.exists() and any(saved.iterdir()), f"`create` has deleted a session that had run: {save.text}")
    cluster.attempt("session", "close", session, "--force")
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", saved, "--json"))
    demand(restored["last_inputs"].get("0") == 1, f"the save lacks the input: {restored}")

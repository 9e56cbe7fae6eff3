"""Commands in a sky of over 64 hosts, some of them dead. It has enough hosts for a command to use two sockets."""

import json
from pathlib import Path
from typing import Any

from harness import Cluster, apps, case, demand, machine, need, sky_of, wait_for

HOSTS, OVERHEAD = 132, range(7)
# The first two would otherwise be every session's founders.
DEAD = [0, 1, 40, 77, 131]
COUNTER = Path(__file__).resolve().parents[3] / "benches/constellation/counter.wat"


def counter(version: int) -> Path:
    """Answers each input with the number of inputs so far, and its version."""
    return apps.from_text(COUNTER.read_text().replace("VERSION", f"{version:02x}"))


def answer(cluster: Cluster, *words: object) -> tuple[int, Any]:
    result = cluster.attempt(*words, "--json")
    return result.status, json.loads(result.output or "null")


def not_up(cluster: Cluster) -> list[int] | None:
    status = answer(cluster, "status")[1]
    return status and [row["host"] for row in status["hosts"] if row["state"] != "up"]


def large_sky() -> Cluster:
    """The hosts that are not overhead can be reached, and rise in many hours."""
    windows = [(-900, 110_000 - 1000 * host) if host in OVERHEAD else (50_000 + host, 200_000) for host in range(HOSTS)]
    cluster = Cluster(HOSTS, sky_of(windows, more="reach_before_s = 90000\nreach_after_s = 90000"), start=False)
    cluster.start(*(host for host in cluster.hosts if host not in DEAD), "t0")
    wait_for(lambda: not_up(cluster) == DEAD, "the living hosts to answer")
    return cluster


def create_from(cluster: Cluster, entries: object, app: Path, *flags: str) -> tuple[int, Any]:
    file = machine.new_directory("list") / "sessions.json"
    file.write_text(json.dumps(entries))
    return answer(cluster, "session", "create", "--from", file, "--app", app, *flags)


def results(report: Any) -> list[str]:
    return [row["result"] for row in report["sessions"]]


@case("tools", seconds=45, cores=2, memory_gib=3)
def dead_hosts_fail_no_command() -> None:
    cluster, first, names = large_sky(), counter(1), [f"turbine {number}" for number in range(9)]
    ids = {names[0]: cluster.create(names[0], first)}
    good = {"name": "a"}
    for bad in [[], [good, good], [good, {"name": "b", "site": "nowhere"}], [{**good, "sight": "farm"}]]:
        demand(create_from(cluster, bad, first) == (2, None), f"{bad} was not refused")
    status, report = create_from(cluster, [{"name": name} for name in names], first)
    demand((status, results(report)) == (0, ["skipped"] + 8 * ["done"]), f"they were not created: {report}")
    demand(report["sessions"][0]["id"] == ids[names[0]], f"another session was skipped: {report}")
    ids = {row["name"]: row["id"] for row in report["sessions"]}
    demand({row["name"]: row["id"] for row in cluster.sessions()} == ids, f"the list is {cluster.sessions()}")
    status, shown = answer(cluster, "status")
    demand((status, shown["open_sessions"], not_up(cluster)) == (0, 9, DEAD), f"status is wrong: {status}, {not_up(cluster)}")

    clients = [cluster.client(name) for name in names]
    for inputs, client in enumerate(clients, 1):
        for _ in range(inputs):
            client.must_be_answered(b"count")
    status, report = create_from(cluster, [{"name": names[3]}], counter(2))
    demand(status == 1 and ids[names[3]] in report["sessions"][0]["text"], f"another app's name was not refused: {report}")
    status, report = answer(cluster, "session", "upgrade", "--all", "--app", counter(2))
    demand((status, report["done"]) == (0, 9), f"they were not upgraded: {report}")
    for inputs, client in enumerate(clients, 2):
        client.must_be_answered(b"count")
        demand(client.outputs()[-1] == bytes([inputs, 0, 0, 0, 2, 0, 0, 0]), f"input {inputs} got {client.outputs()[-1]}")
        client.leave()
    status, report = answer(cluster, "session", "close", "--all")
    demand((status, report["done"]) == (0, 9), f"they were not closed: {report}")


@case("O911", seconds=35, cores=2, memory_gib=3)
def a_silent_crew_keeps_its_name() -> None:
    cluster, app = large_sky(), counter(1)
    session, _ = cluster.serve("job", app)
    cluster.kill(*cluster.members(session))
    status, report = create_from(cluster, [{"name": "job"}, {"name": "other"}], app)
    demand((status, results(report)) == (1, ["failed", "untried"]), f"the name was given away: {report}")
    listed = [(row["id"], row["state"]) for row in cluster.sessions()]
    demand(listed == [(session, "silent")], f"the list is {listed}")

    cluster.stations.forget()
    status, report = create_from(cluster, [{"name": "job"}], app)
    demand(status == 1 and "cannot tell" in report["sessions"][0]["text"], f"emptied stations gave the name away: {report}")
    demand(answer(cluster, "session", "list")[0] == 1, "a list without the session is called whole")


@case("O2380", seconds=30, cores=2, memory_gib=3)
def stations_restart_beside_hosts_that_have_long_been_dead() -> None:
    cluster, app = large_sky(), counter(1)
    cluster.serve("job", app)
    for station in cluster.stations.names:
        cluster.stations.restart(station)
        wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "both stations to be up")
    result = cluster.attempt("session", "create", "other", "--app", app)
    need(result.status == 0 or "has heard from them" in result.text, result.text)
    demand(result.status == 0, f"no session can be created: {result.text}")

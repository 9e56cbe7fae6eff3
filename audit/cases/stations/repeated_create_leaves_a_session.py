"""docs/sessions.md: a `create` that was cut short only needs to be repeated.

Trigger: a power cut after the founders have stored the session, and before a station has noted anything of it.
"""

import signal
from pathlib import Path

from harness import Cluster, api, apps, case, demand, machine, need, wait, wait_for

NAME = "cut-short"


def cut_short() -> tuple[Cluster, Path]:
    cluster, app = Cluster(start=False), apps.notes()
    cluster.environment = {"LD_PRELOAD": machine.library("sync_takes_time"), "SYNC_MS": "300"}
    cluster.start(*cluster.hosts)
    first = cluster.operate_in_background("session", "create", NAME, "--app", app)

    def has_stored_it(host: int) -> bool:
        files = (each for each in (cluster.data(host) / "log").rglob("*") if each.is_file())
        return any(NAME.encode() in each.open("rb").read(1 << 16) for each in files)

    wait_for(lambda: any(map(has_stored_it, cluster.hosts)), "a founder to store the session", every=0.002)
    cluster.stations.signal(signal.SIGSTOP, *cluster.stations.names)
    wait_for(lambda: all(map(has_stored_it, cluster.hosts)), "all founders to store it")
    first.kill()
    cluster.kill(*cluster.hosts)
    cluster.stations.kill(*cluster.stations.names)
    cluster.environment = {}
    cluster.stations.start(*cluster.stations.names)
    cluster.start(*cluster.hosts)
    wait_for(lambda: "no station has a record" in (cluster.show(NAME).get("waits_for") or ""), "the recovery to stop", every=0.2)
    return cluster, app


def demand_only(cluster: Cluster, session: str) -> None:
    need(cluster.show(NAME).get("id") == session, "the name does not lead to the repeat's session")

    def others() -> list[str]:
        return [each["state"] for each in cluster.sessions() if each["id"] != session and each["state"] != "closed"]

    demand(wait(lambda: not others(), 20, 1), f"the first attempt stays as {others()}: {cluster.attempt('status').text}")


@case("O2421", seconds=45)
def after_a_power_cut() -> None:
    cluster, app = cut_short()
    demand_only(cluster, cluster.create(NAME, app))


@case("O2421", seconds=45)
def repeated_through_the_api() -> None:
    cluster, app = cut_short()
    first = cluster.show(NAME)["id"]
    api.offer(cluster, "echo", app)
    session = api.expect(api.Server(cluster).call("create_session", **api.request(NAME)), 201).id
    said = cluster.attempt("status").text
    is_clear = f"{NAME} is " not in said and (first in said or cluster.state(first) in (None, "closed"))
    demand(is_clear, f"status leads to the wrong session: {said}")
    demand_only(cluster, session)

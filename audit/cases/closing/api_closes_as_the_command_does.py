"""No call of the HTTP API ends a session that `statite session close` would keep, or reports a close that it would not.

Each case puts two sessions in one state. The command is given one, and the API the other.
"""

import signal
from collections.abc import Callable

from harness import Cluster, Service, api, apps, case, demand, need, wait_for
from harness.api import expect
from harness.clients import Client


class Twins:
    def __init__(self, has_service: bool = False) -> None:
        self.cluster = Cluster()
        self.service = Service(self.cluster) if has_service else None
        api.offer(self.cluster, "echo", apps.probe(self.service.url) if self.service else apps.echo())
        self.server = api.Server(self.cluster)
        self.sessions = [self.server.create(name) for name in ("for-the-command", "for-the-api")]
        self.clients: list[Client] = [self.server.served_client(session, 0, "t0") for session in self.sessions]
        for session in self.sessions:
            self.cluster.wait_until_whole(session)

    def each(self, step: Callable[[str, Client], object]) -> None:
        for session, client in zip(self.sessions, self.clients, strict=True):
            step(session, client)

    def both_fail_to_close(self, status: int, state: str | None = None) -> None:
        """Also when asked again, and when the API is asked for a new session with the name."""
        command = self.cluster.attempt("session", "close", self.sessions[0], "--wait", "3s")
        need(command.status != 0, f"the command closed it: {command.text}")
        for _ in range(2):
            expect(self.server.once("close_session", id=self.sessions[1]), status)
        expect(self.server.once("create_session", **api.request("for-the-api", "another key")), 409, 503)
        if state:
            states = [self.cluster.state(session) for session in self.sessions]
            demand(states == [state] * 2, f"the sessions are {states}")

    def both_close(self) -> None:
        wait_for(lambda: self.cluster.attempt("session", "close", self.sessions[0]).status == 0, "the command's close")
        self.server.close(self.sessions[1])
        demand(not self.server.listed(), "a session is still open")


@case("api", seconds=25)
def with_inputs_that_a_save_lacks() -> None:
    twins = Twins()
    twins.each(lambda it, _: twins.cluster.operate("session", "save", it, "--out", twins.cluster.directory / it))
    twins.each(lambda _, client: client.must_be_served(b"after the save"))
    twins.both_fail_to_close(202, "unsaved")
    twins.each(lambda it, _: twins.cluster.operate("session", "save", it, "--out", twins.cluster.directory / f"{it}-2"))
    twins.both_close()


@case("api", seconds=35)
def with_an_effect_that_is_not_delivered() -> None:
    twins = Twins(has_service=True)
    service = need(twins.service, "there is no service")
    service.available = False
    twins.each(lambda _, client: client.must_be_served(b"E"))
    twins.both_fail_to_close(202, "closing")
    service.available = True
    twins.both_close()
    demand([service.applied(it) for it in twins.sessions] == [1, 1], "an effect was lost")


@case("api", seconds=35)
def while_a_station_is_down() -> None:
    """As O1228: old disks could undo this close, so it must not be reported as final."""
    twins = Twins()
    twins.cluster.stations.kill("farm/2")
    twins.both_fail_to_close(503)
    twins.cluster.stations.start("farm/2")
    twins.both_close()


@case("api", seconds=45)
def without_a_majority_of_its_crew() -> None:
    twins = Twins()
    twins.cluster.kill(*twins.cluster.hosts)
    twins.cluster.start(0)
    twins.cluster.signal(signal.SIGHUP, 0)
    wait_for(lambda: twins.cluster.state(twins.sessions[1]), "the host to show the session")
    twins.both_fail_to_close(503)
    twins.cluster.start(1, 2)
    twins.each(lambda _, client: demand(client.is_served(30, b"still there"), f"a failed close ended it: {client}"))


@case("api", seconds=45)
def when_its_hosts_and_stations_show_nothing_of_it() -> None:
    twins = Twins()
    cluster = twins.cluster
    cluster.kill(*cluster.hosts)
    cluster.stations.forget()
    cluster.data(0).rename(cluster.directory / "unmounted")
    cluster.start(0)
    cluster.signal(signal.SIGHUP, 0)
    wait_for(lambda: cluster.attempt("status").status != 2, "the host to answer")
    need(cluster.attempt("session", "close", twins.sessions[0]).status != 0, "the command closed it")
    expect(twins.server.once("close_session", id=twins.sessions[1]), 503)
    expect(twins.server.once("create_session", **api.request("for-the-api", "another key")), 503)
    cluster.kill(0)
    cluster.empty(0)
    (cluster.directory / "unmounted").rename(cluster.data(0))
    cluster.start(*cluster.hosts)
    cluster.stations.vouch_for_disks(twins.sessions[1])
    twins.each(lambda _, client: demand(client.is_served(30, b"still there"), f"a failed close ended it: {client}"))

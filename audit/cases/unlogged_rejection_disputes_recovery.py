"""A service that leaves its 500s out of its position, as operating.md allows, must not dispute a harmless restart."""

import time

from harness import Cluster, Service, apps, case, demand, say, wait, wait_for


class Choosy(Service):
    def __init__(self, cluster, rejected, oversized):
        self.rejected, self.oversized = rejected, oversized
        super().__init__(cluster, keeps_position=True)

    def apply(self, headers, body):
        if self.available and headers["Statite-Effect"] == self.rejected:
            return 500, b"", {}
        answer = super().apply(headers, body)
        return (200, bytes(70_000), {}) if answer[0] == 200 and headers["Statite-Effect"] == self.oversized else answer


def check(rejected, oversized=None, is_suspended=False):
    cluster = Cluster()
    service = Choosy(cluster, rejected, oversized)
    service.available = False
    session, client = cluster.serve("s", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(*[b"E"] * 5)
    if is_suspended:
        client.must_be_served(b"T")
        wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    service.available = True
    wait_for(lambda: service.applied(session) == 5 - bool(rejected), "the effects")
    time.sleep(1)
    cluster.restart(*cluster.hosts)
    wait(lambda: cluster.state(session) in ("serving", "suspended", "disputed"), 20, every=0.2)
    if is_suspended:
        say(cluster.attempt("session", "resume", session).text)
    demand(client.is_served(10), f"nothing was lost, and after the restart the session is {cluster.state(session)}")


@case("R28")
def rejected_while_suspended():
    check("2", is_suspended=True)


@case("R28")
def rejected_beside_an_oversized_answer():
    check("2", oversized="4")

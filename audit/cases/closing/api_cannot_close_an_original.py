"""A suspended session is saved and restored, and the service rejects the effect that both await. The API can close any session,
and so must be able to close the original."""

from harness import Cluster, Service, apps, case, demand, expected_to_fail, say, wait, wait_for
from harness.api import Server

TRIES = 4


class Rejecting(Service):
    def apply(self, headers, body):
        return (422, b"", {}) if self.available else super().apply(headers, body)


def suspend_and_restore(kind_of_service):
    cluster = Cluster()
    server, service = Server(cluster), kind_of_service(cluster)
    service.available = False
    original, client = cluster.serve("job", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(b"E")
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(original) == "suspended", "the suspension", every=0.2)
    client.leave()
    cluster.operate("session", "save", original, "--out", cluster.directory / "saved")
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "saved")
    copys_client = cluster.client("copy")
    copys_client.must_be_served()
    service.available = True
    wait_for(lambda: apps.answered_effects(copys_client), "the copy to get its answer")
    return cluster, server, original


def close_the_original(kind_of_service):
    cluster, server, original = suspend_and_restore(kind_of_service)
    for _ in range(TRIES):
        answer = server.once("close_session", id=original)
        if answer.status_code in (200, 202):
            return
    state = cluster.state(original)
    say(cluster.operate("session", "close", original, "--wait", "60s"))
    demand(False, f"the command closed a {state} session that {TRIES} requests could not: {answer.content}")


@case("T2943", seconds=30)
@expected_to_fail("requests could not")
def whose_effect_was_rejected():
    close_the_original(Rejecting)


@case("T2943")
def says_what_an_operator_must_do():
    cluster, server, original = suspend_and_restore(Rejecting)
    advice = f"An operator must run `statite session close {original}`".encode()
    answers = []
    is_told = wait(lambda: answers.append(server.once("close_session", id=original)) or advice in answers[-1].content, 30, 0.5)
    demand(is_told, f"the API did not name the command: {answers[-1].content}")
    cluster.operate("session", "close", original, "--wait", "60s")


@case("T2943")
def control():
    close_the_original(Service)

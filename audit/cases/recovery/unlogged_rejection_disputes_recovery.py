"""A service that leaves its 500s out of its position, as outside-service.md allows, must not dispute a harmless restart."""

import json
import shutil
import time

from harness import Cluster, Service, apps, case, demand, need, say, wait, wait_for
from harness.histories import send_away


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


class BehindAGateway(Service):
    """The first call of effect 2 never reaches it, and is answered with 500."""

    def __init__(self, cluster):
        self.has_rejected = False
        super().__init__(cluster, keeps_position=True)

    def apply(self, headers, body):
        if self.available and headers["Statite-Effect"] == "2" and not self.has_rejected:
            self.has_rejected = True
            return 500, b"", {}
        return super().apply(headers, body)

    def order(self):
        return [number for _, _, _, number, *_ in self.record.of("applied")]


def reject_once_while_suspended(cluster):
    service = BehindAGateway(cluster)
    service.available = False
    session, client = cluster.serve("s", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(*[b"E"] * 5, b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    service.available = True
    wait_for(lambda: 5 in service.order(), "the effects")
    return service, session, client


def expect_order(service, client):
    client.must_be_served(b"E")
    wait_for(lambda: 6 in apps.answered_effects(client), "the answers")
    demand(service.order()[:-1] == [1, 3, 4, 5], f"the service applied the effects in the order {service.order()}")
    demand(apps.answered_effects(client) == [1, 2, 3, 4, 5, 6], f"the app was given {apps.answered_effects(client)}")


@case("R28")
def rejected_once_and_moved():
    cluster = Cluster(4)
    service, session, client = reject_once_while_suspended(cluster)
    cluster.restart(client.source)
    wait_for(lambda: cluster.attempt("session", "resume", session).status == 0, "the resumption", every=0.2)
    expect_order(service, client)
    cluster.restart(*cluster.hosts)
    demand(client.is_served(30), f"nothing was lost, and after the restart the session is {cluster.state(session)}")


@case("R28")
def rejected_once_and_restored():
    cluster = Cluster(4)
    service, _, _ = reject_once_while_suspended(cluster)
    cluster.operate("session", "close", "s", "--save", cluster.directory / "saved")
    restored = json.loads(cluster.operate("session", "restore", "s", "--from", cluster.directory / "saved", "--json"))["id"]
    expect_order(service, cluster.client(restored))


def close_and_restore(is_saved_first):
    cluster = Cluster()
    service, saved = BehindAGateway(cluster), cluster.directory / "saved"
    service.available = False
    _, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served(*[b"E"] * 5)
    if not is_saved_first:
        service.available = True
        wait_for(lambda: 5 in service.order(), "the effects")
    closing = cluster.operate_in_background("session", "close", "job", "--save", saved, "--wait", "60s")
    wait_for(lambda: closing.poll() is not None or cluster.state("job") == "closing", "the save", every=0.2)
    service.available = True
    need(closing.wait() == 0, cluster.log("operator"))
    need(service.order() == [1, 3, 4, 5], f"the original's effects were applied as {service.order()}")
    restored = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["id"]
    wait_for(lambda: cluster.show(restored).get("unanswered_effects") == 0, "the answers", every=0.2)
    demand(service.order() == [1, 3, 4, 5], f"the service applied the effects in the order {service.order()}")


@case("R43")
def rejected_after_the_save():
    close_and_restore(is_saved_first=True)


@case("R43")
def rejected_before_the_save():
    close_and_restore(is_saved_first=False)


def save_with_five_unanswered(cluster):
    service, saved = BehindAGateway(cluster), cluster.directory / "saved"
    service.available = False
    session, client = cluster.serve("job", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(*[b"E"] * 5)
    cluster.operate("session", "save", "job", "--out", saved)
    return service, session, client, saved


def restore(cluster, name, saved):
    return json.loads(cluster.operate("session", "restore", name, "--from", saved, "--json"))["id"]


@case("R43")
def rejected_after_an_earlier_save():
    cluster = Cluster(4)
    service, session, client, saved = save_with_five_unanswered(cluster)
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    service.available = True
    wait_for(lambda: 5 in service.order(), "the effects")
    expect_order(service, cluster.client(restore(cluster, "copy", saved)))


@case("R43")
def rejected_in_another_restored_session():
    cluster = Cluster()
    service, _, _, saved = save_with_five_unanswered(cluster)
    cluster.operate("session", "close", "job", "--force")
    restore(cluster, "first", saved)
    service.available = True
    wait_for(lambda: 5 in service.order(), "the effects")
    cluster.operate("session", "close", "first", "--wait", "60s")
    second = restore(cluster, "second", saved)
    wait_for(lambda: cluster.show(second).get("unanswered_effects") == 0, "the answers", every=0.2)
    demand(service.order() == [1, 3, 4, 5], f"the service applied the effects in the order {service.order()}")


def close_without_a_source(cluster):
    cluster.kill(*cluster.hosts)
    cluster.start(0, 1)
    cluster.operate("session", "close", "job", "--force")
    cluster.start(2)
    wait_for(lambda: not cluster.sessions(), "its deletion", every=0.3)


@case("O92")
def never_called_before_a_forced_close_without_a_source():
    cluster = Cluster()
    service, _, _, saved = save_with_five_unanswered(cluster)
    close_without_a_source(cluster)
    done = cluster.attempt("session", "restore", "copy", "--from", saved)
    demand(done.status == 0, f"the service took no effect, and the restore was refused: {done.text}")
    deliver_from_the_copy(cluster, service, "copy")
    demand(service.order() == [1, 3, 4, 5], f"the service applied the effects in the order {service.order()}")


@case("O92")
def never_called_by_a_service_that_keeps_no_position():
    cluster = Cluster()
    service, _, _, saved = save_with_five_unanswered(cluster)
    service.keeps_position = False
    close_without_a_source(cluster)
    done = cluster.attempt("session", "restore", "copy", "--from", saved)
    demand(done.status == 0, f"the service took no effect, and the restore was refused: {done.text}")


@case("O92")
def later_effect_was_made_by_a_copy():
    """The copy is from a save that has the rejection as answered, and the service keeps its effects under another id."""
    cluster = Cluster()
    service, first, second = BehindAGateway(cluster), cluster.directory / "first", cluster.directory / "second"
    _, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served(b"E")
    wait_for(lambda: 1 in apps.answered_effects(client), "the first answer")
    service.available = False
    client.must_be_served(b"E")
    cluster.operate("session", "save", "job", "--out", first)
    service.available = True
    wait_for(lambda: 2 in apps.answered_effects(client), "the rejection")
    cluster.operate("session", "save", "job", "--out", second)
    close_without_a_source(cluster)
    visitor = cluster.client(restore(cluster, "copy", second))
    visitor.must_be_served(b"E")
    wait_for(lambda: 3 in apps.answered_effects(visitor), "the third answer")
    cluster.operate("session", "close", "copy", "--wait", "30s")
    done = cluster.attempt("session", "restore", "again", "--from", first)
    demand(done.status == 2 and "may have been rejected" in done.text, f"effect 2 may be called after effect 3: {done.text}")


@case("R43")
def rejected_before_a_forced_close_without_a_source():
    cluster = Cluster()
    service, _, _, saved = save_with_five_unanswered(cluster)
    service.available = True
    wait_for(lambda: 5 in service.order(), "the effects")
    close_without_a_source(cluster)

    done = cluster.attempt("session", "restore", "copy", "--from", saved)
    if done.status == 0:
        wait_for(lambda: cluster.show("copy").get("unanswered_effects") == 0, "the answers", every=0.2)
    demand(service.order() == [1, 3, 4, 5], f"the service applied the effects in the order {service.order()}")
    demand(done.status == 2 and "may have been rejected" in done.text, done.text)
    cluster.operate("session", "restore", "copy", "--from", saved, "--accept-doubtful-effects")


def restore_beside_a_suspended_original(cluster):
    """The original has a sixth effect, which the save lacks."""
    service, session, client, saved = save_with_five_unanswered(cluster)
    client.must_be_served(b"E", b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    return service, session, client, restore(cluster, "copy", saved)


def deliver_from_the_copy(cluster, service, copy):
    service.available = True
    wait_for(lambda: cluster.show(copy).get("unanswered_effects") == 0, "the answers", every=0.2)


@case("R43")
def rejected_beside_a_suspended_original_that_is_then_closed():
    cluster = Cluster()
    service, session, _, copy = restore_beside_a_suspended_original(cluster)
    early = cluster.attempt("session", "close", session, "--discard-unsaved", "--wait", "1s")
    deliver_from_the_copy(cluster, service, copy)
    cluster.operate("session", "close", session, "--discard-unsaved", "--wait", "60s")
    demand(service.order() == [1, 3, 4, 5, 6], f"the service applied the effects in the order {service.order()}")
    demand(early.status == 1, early.text)


@case("R43")
def rejected_beside_a_suspended_original_that_is_then_resumed():
    cluster = Cluster()
    service, session, client, copy = restore_beside_a_suspended_original(cluster)
    deliver_from_the_copy(cluster, service, copy)
    cluster.operate("session", "close", copy, "--wait", "60s")
    cluster.operate("session", "resume", session, "--wait", "60s")
    wait_for(lambda: cluster.show(session).get("unanswered_effects") == 0, "the answers", every=0.2)
    demand(service.order() == [1, 3, 4, 5, 6], f"the service applied the effects in the order {service.order()}")
    cluster.restart(*cluster.hosts)
    demand(client.is_served(30), f"nothing was lost, and after the restart the session is {cluster.state(session)}")


@case("R43")
def rejected_effects_are_not_counted_as_sent_again():
    cluster = Cluster()
    service, session, client, saved = save_with_five_unanswered(cluster)
    service.available = True
    wait_for(lambda: 5 in service.order(), "the effects")
    cluster.operate("session", "close", session, "--force")
    said = cluster.operate("session", "restore", "copy", "--from", saved)
    demand("It sends 4 unanswered effects again" in said, said)


def cut_the_power_after_the_copy_had_a_rejection():
    """The service rejects effect 2 whoever calls it."""
    cluster = Cluster()
    service, saved = Choosy(cluster, "2", None), cluster.directory / "saved"
    service.available = False
    session, client = cluster.serve("job", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(*[b"E"] * 5)
    cluster.operate("session", "save", "job", "--out", saved)
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    copy = restore(cluster, "copy", saved)
    # Its log must be confirmed after the restart, or it could have lost a rejection.
    cluster.client(copy).must_be_served()
    deliver_from_the_copy(cluster, service, copy)
    time.sleep(1)
    cluster.restart(*cluster.hosts)
    wait_for(lambda: cluster.state(session) in ("suspended", "disputed"), "the recovery", every=0.2)
    demand(cluster.state(session) == "suspended", "nothing was lost, and after the restart the original is disputed")
    return cluster, session


@case("R72", seconds=20)
def power_cut_after_the_copy_had_a_rejection():
    cut_the_power_after_the_copy_had_a_rejection()


@case("O1103", seconds=70)
def the_original_then_closes():
    cluster, session = cut_the_power_after_the_copy_had_a_rejection()
    closed = cluster.attempt("session", "close", session, "--discard-unsaved", "--wait", "60s")
    demand(closed.status == 0, f"the original does not close: {closed.text}")


@case("O1103", seconds=50)
def an_original_whose_state_was_taken_then_closes():
    cluster, crew, others = Cluster(6), (0, 1, 2), (3, 4, 5)
    for host in others:
        cluster.operate("host", "drain", host)
    service, session, _, saved = save_with_five_unanswered(cluster)
    cluster.kill(*crew)
    for host in others:
        cluster.operate("host", "drain", host, "--undo")
    restored = cluster.operate("session", "restore", "copy", "--from", saved, "--original-will-never-run", "--accept-doubtful-effects", "--json")
    deliver_from_the_copy(cluster, service, json.loads(restored)["id"])
    cluster.start(*crew)
    wait_for(lambda: cluster.state(session) in ("suspended", "disputed"), "the recovery", every=0.2)
    closed = cluster.attempt("session", "close", session, "--discard-unsaved", "--accept-doubtful-effects", "--wait", "20s")
    demand(closed.status == 0, f"the original does not close: {closed.text}")


class RejectingTwo(Service):
    def apply(self, headers, body):
        return (500, b"", {}) if self.available and headers["Statite-Effect"] in ("2", "3") else super().apply(headers, body)


@case("R75", seconds=20)
def rollback_to_when_a_copy_had_the_state():
    """Only the service has seen the sixth effect, and its record is still shorter than the log."""
    cluster = Cluster()
    service, saved = RejectingTwo(cluster, keeps_position=True), cluster.directory / "saved"
    service.available = False
    session, client = cluster.serve("job", apps.probe(service.url, "suspend_after_failures = 1"))
    client.must_be_served(*[b"E"] * 5)
    cluster.operate("session", "save", "job", "--out", saved)
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    copy = restore(cluster, "copy", saved)
    deliver_from_the_copy(cluster, service, copy)
    cluster.operate("session", "close", copy, "--wait", "60s")
    send_away(client)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)

    cluster.operate("session", "resume", session, "--wait", "60s")
    visitor = cluster.client(session, 1)
    visitor.must_be_served(b"E")
    wait_for(lambda: service.applied(session) == 4, "the sixth effect")
    visitor.leave()
    cluster.kill(*cluster.hosts)
    cluster.empty(*cluster.hosts)
    shutil.copytree(cluster.directory / "backup", cluster.directory / "data", dirs_exist_ok=True)
    cluster.start(*cluster.hosts)
    client.come_back()
    wait_for(lambda: cluster.state(session) in ("suspended", "unconfirmed"), "the recovery", every=0.2)
    time.sleep(5)
    demand(cluster.state(session) == "unconfirmed", "the log was confirmed without an effect that the service has applied")

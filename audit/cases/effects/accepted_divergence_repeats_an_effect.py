"""A source with one flipped bit makes an effect of the damaged word. The service applies it, and the session stops before the
app has the answer. Replay gives that effect other bytes. `restore --accept-divergence` must not have the
service apply it twice."""

from dead_hosts_objection_stands import flip_a_bit, with_failing_memory
from harness import Service, apps, case, demand, wait_for

APP = f"""(module {apps.IMPORTS} (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64))) (memory 37)
 (data (i32.const 64) "/x")
 (func (export "statite_start") (param i32) (i64.store (i32.const 0) (i64.const 0x1122334455667788)))
 (func (export "statite_answer") (param i64 i32 i32))
 (func (export "statite_input") (param i32 i32)
  (drop (call $effect (i32.const 64) (i32.const 2) (i32.const 8) (i32.const 8)))))"""


class LosesAnswers(Service):
    loses_answers, has_answered = True, False

    def apply(self, headers, body):
        answer = super().apply(headers, body)
        self.has_answered = not self.loses_answers
        return (503, b"", {}) if self.loses_answers else answer


def restore(flips, *flags):
    cluster = with_failing_memory(3)
    cluster.start(*cluster.hosts, *cluster.terminals)
    service, save = LosesAnswers(cluster), cluster.directory / "save"
    session, client = cluster.serve("turbine", apps.from_text(APP, f'service = "{service.url}"'))
    if flips:
        flip_a_bit(cluster, client.source)
    client.send(b"order a part")
    wait_for(lambda: service.applied(session), "the service to apply the effect")
    cluster.attempt("session", "save", session, "--out", save)
    cluster.operate("session", "close", session, "--force")
    restore = ("session", "restore", "again", "--from", save, "--accept-divergence", *flags)
    restored = cluster.attempt(*restore)
    service.loses_answers, told = False, restored.text
    if restored.status:
        demand(flips and "diverged" in told and "key" in told, f"it was refused without cause: {told}")
        demand(cluster.attempt("session", "show", "again").status, "a refused restore has made a session")
        demand(service.applied(session) == 1, "a refused restore has called the service")
        demand(not cluster.attempt(*restore, "--accept-doubtful-effects").status, "its inputs cannot be restored at all")
        return
    wait_for(lambda: service.has_answered, "the copy's call")
    keys = [key for account in service.accounts.values() for key in account.answers]
    demand(service.applied(session) == 1, f"one effect was applied twice, as {keys}: {told}")


@case("O1712", seconds=35)
def with_a_damaged_body():
    restore(flips=True)


@case("O1712", seconds=35)
def once_the_doubt_is_accepted():
    restore(True, "--accept-doubtful-effects")


@case("O1712")
def control():
    restore(flips=False)

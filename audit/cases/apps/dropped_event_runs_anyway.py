"""An app traps on a timer that would release a brake. An operator upgrades it, and resumes it with `--drop-event`, since the
moment has passed. If that command says that the timer is dropped, the service must never get the order."""

from harness import Cluster, Service, apps, case, demand, one_line, wait, wait_for


def version(service, on_timer="", on_import="", on_step=""):
    """An input of one byte sets the timer."""
    text = f"""(module {apps.TIMER_IMPORTS}
     (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
     (import "statite_v1" "turn_continues" (func $continues))
     (memory 1) (data (i32.const 16) "/x") (data (i32.const 32) "release brake 7.")
     (func (export "statite_input") (param i32 i32)
      (if (i32.eq (local.get 1) (i32.const 1)) (then (drop (call $timer_set (i64.const 1) (call $clock))))))
     (func (export "statite_timer") (param i64)
      {on_timer} (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 32) (i32.const 16))))
     (func (export "statite_answer") (param i64 i32 i32))
     (func (export "statite_retry") (param i32) (result i32) {on_step} (i32.const 0))
     (func (export "statite_export")) (func (export "statite_import") (param i32) {on_import}))"""
    return apps.from_text(text, f'clock = true\ntimers = true\nservice = "{service.url}"')


def suspend_and_upgrade(cluster, service, **handlers):
    session, client = cluster.serve("job", version(service, on_timer="unreachable"))
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "upgrade", session, "--app", version(service, **handlers))
    return session, client


def upgrade_and_drop(on_import, moves=False):
    cluster = Cluster()
    service = Service(cluster)
    session, client = suspend_and_upgrade(cluster, service, on_import=on_import)
    if moves:
        cluster.operate("session", "move", session, "--to", (cluster.show(session)["source"] + 1) % 3)
    resumed = cluster.attempt("session", "resume", session, "--drop-event")
    demand(resumed.status == 0, f"the timer could not be dropped: {one_line(resumed.text)}")
    client.must_be_served()
    demand(not wait(lambda: service.applied(session), 3), f"the dropped timer released the brake: {one_line(resumed.text)}")


@case("O1426")
def the_new_version_imports_in_steps():
    upgrade_and_drop("(call $continues)")


@case("O1426")
def and_the_session_has_moved_since():
    upgrade_and_drop("(call $continues)", moves=True)


@case("O1426")
def a_step_of_the_event_always_traps():
    """The app has handled a part of the timer, so the command must not say that it has dropped that."""
    cluster = Cluster()
    session, client = cluster.serve("job", version(Service(cluster), on_timer="(call $continues)", on_step="unreachable"))
    client.send(b"T")
    demand_a_refusal(cluster, session)


@case("O1624")
def a_step_of_the_import_traps():
    """The operator means that step, and must not lose the timer that waits behind it."""
    cluster = Cluster()
    session, _ = suspend_and_upgrade(cluster, Service(cluster), on_import="(call $continues)", on_step="unreachable")
    cluster.attempt("session", "resume", session)
    wait_for(lambda: "later step" in str(cluster.show(session)), "the import to fail", every=0.2)
    demand_a_refusal(cluster, session)


def demand_a_refusal(cluster, session):
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    resumed = cluster.attempt("session", "resume", session, "--drop-event", "--wait", "5s")
    demand(resumed.status != 0 and "cannot be dropped" in one_line(resumed.text, 900), f"it said: {resumed.text}")


@case("O1426")
def control():
    upgrade_and_drop("")

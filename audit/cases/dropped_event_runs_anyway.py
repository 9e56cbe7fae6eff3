"""An app traps on a timer that would release a brake. An operator upgrades it, and resumes it with `--drop-event`, since the
moment has passed. If that command says that the timer is dropped, the service must never get the order."""

from harness import Cluster, Service, apps, case, demand, expected_to_fail, one_line, wait, wait_for


def version(service, on_timer="", on_import=""):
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
     (func (export "statite_retry") (param i32) (result i32) (i32.const 0))
     (func (export "statite_export")) (func (export "statite_import") (param i32) {on_import}))"""
    return apps.from_text(text, f'clock = true\ntimers = true\nservice = "{service.url}"')


def upgrade_and_drop(on_import):
    cluster = Cluster()
    service = Service(cluster)
    session, client = cluster.serve("job", version(service, on_timer="unreachable"))
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "upgrade", session, "--app", version(service, on_import=on_import))
    resumed = cluster.attempt("session", "resume", session, "--drop-event")
    if resumed.status == 0:
        client.must_be_served()
        demand(not wait(lambda: service.applied(session), 3), f"the dropped timer released the brake: {one_line(resumed.text)}")


@case("O1426")
@expected_to_fail("the dropped timer released the brake")
def the_new_version_imports_in_steps():
    upgrade_and_drop("(call $continues)")


@case("O1426")
def control():
    upgrade_and_drop("")

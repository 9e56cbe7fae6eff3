"""An app traps on a timer, and is upgraded to a version whose import traps in a step. `resume --drop-event` cannot drop that
step, so the session is suspended again. The timer, which that version was never given, must reach the next one."""

from dropped_event_runs_anyway import version
from harness import Cluster, Service, case, demand, wait, wait_for


def mend_after(*flags):
    cluster = Cluster()
    service = Service(cluster)
    session, client = cluster.serve("job", version(service, on_timer="unreachable"))
    client.must_be_served(b"T")
    await_suspension = lambda: wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    await_suspension()
    cluster.operate("session", "upgrade", "job", "--app", version(service, on_import="(call $continues)", on_step="unreachable"))
    for given in (), flags:
        resumed = cluster.attempt("session", "resume", "job", "--wait", "5s", *given)
        await_suspension()
    cluster.operate("session", "upgrade", "job", "--app", version(service), "--fail-unfinished")
    cluster.operate("session", "resume", "job")
    demand(wait(lambda: service.applied(session), 10), f"the timer is gone. `resume` gave {resumed.status}: {resumed.text}")


@case("O1624", seconds=25)
def the_imports_step_is_to_be_dropped():
    mend_after("--drop-event")


@case("O1624")
def control():
    mend_after()

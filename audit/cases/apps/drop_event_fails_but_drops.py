"""`resume --drop-event` says that the event "is dropped, unless this command fails". So if it fails, the event must be there.

An app traps on its timer, which each input sets again.
"""

from dropped_event_runs_anyway import version
from harness import Cluster, Service, case, demand, one_line, wait_for


def drop_the_timers(count):
    cluster = Cluster()
    session, client = cluster.serve("job", version(Service(cluster), on_timer="unreachable"))
    client.send(*[b"T"] * count)
    while wait_for(lambda: cluster.state(session) == "suspended" and client.refusal == "suspended", "the suspension"):
        before = cluster.show(session)["waits_for"]
        resumed = cluster.attempt("session", "resume", "job", "--drop-event", "--wait", "4s")
        is_kept = cluster.show(session)["waits_for"] == before
        demand(resumed.status == 0 or is_kept, f"it failed, and has dropped the timer: {one_line(resumed.text, 400)}")
        if count == 1 or client.acknowledged == count:
            return


@case("O1761")
def a_later_event_fails_too():
    drop_the_timers(12)


@case("O1761")
def control():
    drop_the_timers(1)

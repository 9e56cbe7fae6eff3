"""A session is suspended because its hosts lack memory, and an operator gives `resume --drop-event`.

If the command succeeds, the timer that it names must never release the brake.
"""

from dropped_event_runs_anyway import version
from harness import Cluster, Service, case, demand, need, one_line, wait, wait_for
from machines_lack_memory import GROWTH_MIB, limit

GROW = f"(drop (memory.grow (i32.const {16 * GROWTH_MIB})))"


def large_version(service, limits="", **handlers):
    manifest = version(service, **handlers) / "statite.toml"
    manifest.write_text(f"{manifest.read_text()}memory_mib = 256\n{limits}\n")
    return manifest.parent


def suspend(on_timer):
    cluster = Cluster(tables="[limits]\nmemory_mib = 1024")
    service = Service(cluster)
    session, client = cluster.serve("job", large_version(service, on_timer=on_timer))
    limit(cluster, cluster.hosts, is_short=on_timer == GROW)
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension")
    return cluster, service, session


def drop_the_timer(on_timer):
    cluster, service, session = suspend(on_timer)
    limit(cluster, cluster.hosts, is_short=False)
    resumed = cluster.attempt("session", "resume", "job", "--drop-event")
    need("failed on timer" in resumed.text, "the suspension ended before the command")
    has_run = resumed.status == 0 and wait(lambda: service.applied(session), 3)
    demand(not has_run, f"the dropped timer released the brake: {one_line(resumed.text)}")


@case("O1724", cores=1, memory_gib=2)
def the_memory_has_come_back():
    drop_the_timer(GROW)


@case("O1724")
def control():
    drop_the_timer("unreachable")

"""A session is suspended because its hosts lack memory, and an operator gives `resume --drop-event`.

If the command succeeds, the timer that it names must never release the brake. And it must drop no other event than that.
"""

from dropped_event_runs_anyway import version
from harness import Cluster, Service, case, demand, machine, need, one_line, wait, wait_for
from machines_lack_memory import GROWTH_MIB, limit

LIMITS = "[limits]\nmemory_mib = 1024"
GROW = f"(drop (memory.grow (i32.const {16 * GROWTH_MIB})))"


def large_version(service, limits="", **handlers):
    manifest = version(service, **handlers) / "statite.toml"
    manifest.write_text(f"{manifest.read_text()}memory_mib = 256\n{limits}\n")
    return manifest.parent


def suspend(on_timer, cluster=None):
    cluster = cluster or Cluster(tables=LIMITS)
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


def with_a_large_import(service):
    return large_version(service, "suspend_after_failures = 1", on_import="(call $continues)", on_step=GROW)


def waits_in_a_step(cluster, session):
    shown = cluster.show(session)
    return shown.get("state") == "suspended" and "later step" in str(shown)


def import_without_memory(drops):
    cluster, service, session = suspend("unreachable")
    cluster.operate("session", "upgrade", "job", "--app", with_a_large_import(service))
    # A host that is limited while it has no copy has no room for one, and a suspension needs two hosts to try.
    has_copy = lambda holder: holder["lag_ms"] == 0
    wait_for(lambda: all(map(has_copy, cluster.show(session)["holders"])), "every host to have a copy")
    limit(cluster, cluster.hosts, is_short=True)
    cluster.attempt("session", "resume", "job")
    wait_for(lambda: waits_in_a_step(cluster, session), "the import to lack memory")
    said = drops and cluster.attempt("session", "resume", "job", "--drop-event").text
    limit(cluster, cluster.hosts, is_short=False)
    demand(wait(lambda: service.applied(session), 12), f"the timer is gone, and the session {cluster.state(session)}: {said}")


@case("O1725", seconds=25, cores=1, memory_gib=2)
def it_names_a_step_of_the_import():
    import_without_memory(drops=True)


@case("O1725", cores=1, memory_gib=2)
def control_for_the_import():
    import_without_memory(drops=False)


@case("H1920", seconds=20, cores=1, memory_gib=2)
def no_base_has_been_saved_since_the_upgrade():
    """The step costs both hosts their copies. Each must replay the upgrade in the memory in which it ran the app."""
    cluster = Cluster(tables=LIMITS, start=False)
    cluster.environment["LD_PRELOAD"] = machine.library("hung_disk")
    cluster.start(*cluster.hosts, "t0")
    _, service, session = suspend("unreachable", cluster)
    # The hosts need that disk for the bundle too, unless they have it already.
    cluster.create("other", with_a_large_import(service))
    twins = [cluster.data(host) / "bases.hung" for host in cluster.hosts]
    for twin in twins:
        twin.touch()
    cluster.operate("session", "upgrade", "job", "--app", with_a_large_import(service))
    wait_for(lambda: all(twin.stat().st_size for twin in twins), "every host to begin saving a base")
    gone = (cluster.show(session)["source"] + 1) % 3
    cluster.kill(gone)
    hosts = [host for host in cluster.hosts if host != gone]
    limit(cluster, hosts, is_short=True)
    cluster.attempt("session", "resume", "job")
    wait_for(lambda: all("later step" in cluster.log(host) for host in hosts), "both hosts to try the step")
    demand(wait(lambda: waits_in_a_step(cluster, session), 30), f"the session is {cluster.state(session)}")
    limit(cluster, hosts, is_short=False)
    for twin in twins:
        twin.unlink()
    demand(wait(lambda: service.applied(session), 30), f"the timer is gone, and the session {cluster.state(session)}")

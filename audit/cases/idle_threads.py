"""A host that holds nothing keeps four threads, so that a whole constellation fits on one machine."""

from pathlib import Path

from harness import Cluster, apps, case, demand, wait

# These hosts serve metrics, which takes one more.
MOST = 4 + 1


def expect_idle(cluster):
    tasks = [Path(f"/proc/{cluster.processes[host].pid}/task") for host in cluster.hosts]
    for threads in tasks:
        is_idle = wait(lambda threads=threads: len(list(threads.iterdir())) <= MOST, 60)
        demand(is_idle, f"an idle host has {len(list(threads.iterdir()))} threads")


@case("idle", seconds=20)
def before_and_after_a_session():
    cluster = Cluster()
    expect_idle(cluster)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*(apps.note(f"note {number}") for number in range(100)))
    cluster.operate("session", "close", session, "--force")
    expect_idle(cluster)

"""A job that misbehaves gets a result that says so. Its session, the other workers and the neighbours carry on."""

import os
import sys
from pathlib import Path

from harness import Cluster, apps, case, demand, jobs, machine, need, wait, wait_for


def job_threads(cluster: Cluster, host: int) -> list[int]:
    def is_a_job(task: Path) -> bool:
        try:
            return (task / "comm").read_text() == "job\n"
        except OSError:
            return False

    return [int(task.name) for task in Path(f"/proc/{cluster.processes[host].pid}/task").iterdir() if is_a_job(task)]


@case("jobs", cores=2)
def traps_and_overruns_are_results() -> None:
    cluster = Cluster()
    session, client = cluster.serve("wild", jobs.app('job_time = "100ms"\nmemory_mib = 8'))
    _, neighbour = cluster.serve("calm", apps.echo())
    client.send(jobs.request("v", "K"))
    for kind in "TLMBK":
        client.send(jobs.request("n", kind), jobs.request("v", "p"))
    ended = sorted(jobs.settled(client))
    expected = [
        (jobs.FAILED, b"unreachable"), (jobs.TIMED_OUT, b"workers.n.job_time"), (jobs.FAILED, b"limit of 8 MiB"),
        (jobs.FAILED, b"over 65536 bytes"), (jobs.DONE, b""),
    ]
    for result, (status, words) in zip(ended[1::2], expected, strict=True):
        demand(result.status == status and words in result.body, f"{result} should be {status}, with {words!r}")
    demand(not jobs.lost_states(ended), "the other worker lost its state")
    demand(neighbour.is_served(10) and cluster.state(session) == "serving", "a session stopped")
    failed_turns = sum(cluster.metric(host, 'statite_troubles_total{kind="turn_failed"}') for host in cluster.hosts)
    demand(not failed_turns, "a job failed a turn")


@case("jobs", cores=2)
def workers_have_only_spare_memory() -> None:
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    _, client = cluster.serve("greedy", jobs.app("memory_mib = 4096"))
    client.send(jobs.request("n", "M"), jobs.request("n", "K"))
    greedy, modest = jobs.settled(client)
    demand(greedy.status == jobs.UNAVAILABLE and b"cannot spare" in greedy.body, f"the greedy job gave {greedy}")
    demand(modest.status == jobs.DONE, f"the next job gave {modest}")


@case("jobs", cores=2)
def a_new_session_does_not_take_a_workers_memory() -> None:
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    session, client = cluster.serve("model", jobs.app("memory_mib = 256"))
    client.send(jobs.request("n", "H"))
    need(jobs.settled(client)[0].status == jobs.DONE, "the worker did not get its memory")
    wait_for(lambda: (cluster.show(session).get("worker_bytes") or 0) >= 200 << 20, "the host to measure it", every=0.2)
    created = cluster.attempt("session", "create", "large", "--app", apps.notes(64))
    demand(created.status != 0 and "its sessions' jobs need" in created.text, f"the command said: {created.text}")
    cluster.create("small", apps.echo())
    demand(cluster.state(session) == "serving", "the first session stopped")


@case("jobs", cores=2)
def workers_have_only_idle_cores_and_end_with_their_session() -> None:
    cluster = Cluster()
    session, client = cluster.serve("endless", jobs.app('job_time = "300s"'))
    client.must_be_served(jobs.request("n", "L"))

    def policies() -> list[int]:
        try:
            return [os.sched_getscheduler(task) for host in cluster.hosts for task in job_threads(cluster, host)]
        except OSError:
            return policies()

    wait_for(policies, "a job's thread")
    demand(wait(lambda: set(policies()) == {os.SCHED_IDLE}, 10), f"jobs run under the policies {policies()}")
    cluster.operate("session", "close", session, "--force")
    demand(wait(lambda: not policies(), 40, 0.2), "a job outlived its session")


@case("jobs", cores=2)
def an_operator_sees_their_load_and_when_they_are_starved() -> None:
    cluster = Cluster()
    session, client = cluster.serve("endless", jobs.app('job_time = "300s"'))
    client.must_be_served(jobs.request("n", "L"))
    demand(wait(lambda: cluster.show(session).get("job_cores"), 30, 0.2), "`session show` has no load of jobs")

    # The worker's thread gets one core, and a rival there of ordinary priority.
    source, core = cluster.show(session)["source"], {max(os.sched_getaffinity(0))}
    rival = machine.spawn([sys.executable, "-c", "while True: pass"], cluster.directory / "rival.log")
    for task in [rival.pid, *job_threads(cluster, source)]:
        os.sched_setaffinity(task, core)
    demand(wait(lambda: cluster.show(session).get("jobs_starved"), 30, 0.2), "the jobs are not said to be starved")
    for command in (["session", "show", session], ["status"]):
        said = cluster.attempt(*command).text
        demand("its jobs are starved" in said, f"`{command[0]}` said: {said}")
    demand(client.is_served(10), "turns are starved too")

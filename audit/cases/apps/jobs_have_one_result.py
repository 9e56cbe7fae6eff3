"""Each job has exactly one result, and the right one, whatever happens to its session or its hosts."""

import itertools
import json
import threading
import time

from harness import Cluster, case, demand, jobs, machine, moving_sky, need, wait, wait_for
from harness.clients import Client


class Camera:
    """30 frames a second, with a key frame each second, and two longer jobs for the other worker."""

    def __init__(self, client: Client) -> None:
        self.client, self.stopped = client, threading.Event()
        self.thread = threading.Thread(target=self.film, daemon=True)
        self.thread.start()

    def film(self) -> None:
        began = time.time()
        for frame in itertools.count():
            if self.stopped.wait(began + frame / 30 - time.time()):
                return
            self.client.send(jobs.request("v", "p" if frame % 30 else "K", 2))
            if frame % 15 == 0:
                self.client.send(jobs.request("n", "K", 100))

    def wait_for_more_results(self) -> None:
        count = len(jobs.results(self.client))
        wait_for(lambda: len(jobs.results(self.client)) > count + 20, "further results", every=0.1)

    def stop_and_check(self) -> None:
        self.stopped.set()
        self.thread.join()
        ended = jobs.settled(self.client)
        failed = [each for each in ended if each.status != jobs.DONE]
        demand(not failed, f"jobs failed: {failed[:3]}")
        demand(not jobs.lost_states(ended), f"jobs {jobs.lost_states(ended)} ran without their chain's state")


def source_of(cluster: Cluster, session: str) -> int:
    def sources() -> list[int]:
        return [host for host, member in cluster.members(session).items() if member["role"] == "source"]

    return int(wait_for(sources, "a source", every=0.1)[0])


@case("jobs", seconds=30, cores=2)
def through_planned_handovers() -> None:
    cluster = Cluster(6, moving_sky(6))
    camera = Camera(cluster.serve("video", jobs.app())[1])

    def total(series: str) -> float:
        return float(sum(cluster.metric(host, f"statite_{series}") for host in cluster.hosts))

    wait_for(lambda: total('takeovers_total{by="fence"}') >= 2, "two handovers", every=0.5)
    camera.stop_and_check()
    demand(total('job_seconds_total{purpose="warm_up"}') > 0, "no host warmed a worker up")


@case("jobs", seconds=25, cores=2)
def through_a_frozen_source_a_killed_one_and_a_restart_of_all() -> None:
    cluster = Cluster(4)
    session, client = cluster.serve("video", jobs.app())
    camera = Camera(client)
    for fail, mend in ((cluster.freeze, cluster.thaw), (cluster.kill, cluster.start)):
        camera.wait_for_more_results()
        source = source_of(cluster, session)
        fail(source)
        camera.wait_for_more_results()
        mend(source)
        cluster.wait_until_whole(session)
    cluster.restart(*cluster.hosts)
    camera.wait_for_more_results()
    camera.stop_and_check()


@case("jobs", cores=2)
def a_move_does_not_wait_for_a_job() -> None:
    cluster = Cluster()
    session, client = cluster.serve("endless", jobs.app('job_time = "300s"'))
    client.must_be_served(jobs.request("n", "L"))
    first = source_of(cluster, session)
    wait_for(lambda: cluster.metric(first, 'statite_job_seconds_total{purpose="result"}'), "the job to run")
    cluster.operate("session", "move", session)
    demand(source_of(cluster, session) != first and client.is_served(10), "the session did not move and serve")
    demand(not jobs.results(client) and cluster.show(session)["unanswered_jobs"] == 1, "the move ended the job")


@case("jobs", cores=2)
def a_move_takes_the_state_along_and_frees_the_old_workers() -> None:
    cluster = Cluster()
    session, client = cluster.serve("video", jobs.app())
    camera, first = Camera(client), source_of(cluster, session)
    camera.wait_for_more_results()
    cluster.operate("session", "move", session)
    camera.wait_for_more_results()
    camera.stop_and_check()
    demand(wait(lambda: not cluster.metric(first, "statite_worker_bytes"), 20, 0.2), "the old source keeps its workers")


@case("jobs", cores=2)
def through_failed_turns() -> None:
    cluster = Cluster()
    _, client = cluster.serve("clumsy", jobs.app())
    # The first failure moves the session, and the second is undone in place.
    client.must_be_served(*(jobs.request("v", kind) for kind in "KpXpXp"))
    demand(len(jobs.settled(client)) == 4, "a turn that failed has submitted a job")


@case("O1962", cores=2)
def a_failed_turn_fails_no_job_that_is_running() -> None:
    """The fence waits for a sync, by when the old source's worker has stopped and it has no new copy yet."""
    cluster = Cluster(start=False)
    shims = (str(machine.library(name)) for name in ("sync_takes_time", "hung_reads"))
    cluster.environment = {"LD_PRELOAD": " ".join(shims), "SYNC_MS": "40"}
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("clumsy", jobs.app())
    client.must_be_served(jobs.request("n", "K", 4000))
    first = source_of(cluster, session)
    wait_for(lambda: cluster.metric(first, 'statite_job_seconds_total{purpose="result"}'), "the job to run")
    hang = cluster.data(first) / "bases.hung"
    hang.touch()
    client.must_be_served(jobs.request("v", "X"))
    hang.unlink()
    ended = jobs.settled(client)
    demand([each.status for each in ended] == [jobs.DONE], f"the job ended with {ended}")


def suspend_on_a_result() -> tuple[Cluster, str, Client]:
    """The turn of job 2's result traps in this version of the app."""
    cluster = Cluster()
    session, client = cluster.serve("clumsy", jobs.app())
    client.must_be_served(jobs.request("v", "K"))
    wait_for(lambda: jobs.results(client), "the first result")
    client.must_be_served(jobs.request("n", "R"))
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.1)
    return cluster, session, client


def statuses_after_two_more(client: Client, count: int) -> list[tuple[int, int]]:
    client.must_be_served(jobs.request("n", "K"), jobs.request("v", "K"))
    wait(lambda: len(jobs.results(client)) >= count, 30, 0.1)
    return sorted((each.job, each.status) for each in jobs.results(client))


@case("jobs", seconds=25, cores=2)
def a_result_whose_turn_fails_is_kept_until_an_operator_drops_it() -> None:
    cluster, session, client = suspend_on_a_result()
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    turn = json.loads(machine.run("replay", cluster.directory / "saved", "--json"))["failed_turns"][-1]
    demand(turn["event"] == "the result of job 2" and turn["here"] == turn["why"], f"the replay says {turn}")

    cluster.restart(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "suspended", "the recovery", every=0.2)
    cluster.attempt("session", "resume", session)

    def has_failed_again() -> bool:
        return "the result of job 2 was tried again" in (cluster.show(session).get("waits_for") or "")

    demand(wait(has_failed_again, 30, 0.2), "the result was not given to the app again")
    cluster.operate("session", "resume", session, "--drop-event")
    ended = statuses_after_two_more(client, 3)
    demand(ended == [(job, jobs.DONE) for job in (1, 3, 4)], f"it gave {ended}")
    demand(wait(lambda: cluster.show(session)["unanswered_jobs"] == 0, 10, 0.2), "the dropped job is still awaited")


@case("jobs", cores=2)
def a_new_version_is_told_of_a_job_whose_result_failed() -> None:
    cluster, session, client = suspend_on_a_result()
    cluster.operate("session", "upgrade", session, "--app", jobs.app("memory_mib = 9"))
    cluster.operate("session", "resume", session)
    ended = statuses_after_two_more(client, 4)
    demand(ended == [(1, jobs.DONE), (2, jobs.CANCELLED), (3, jobs.DONE), (4, jobs.DONE)], f"it gave {ended}")


@case("jobs", cores=2)
def a_restored_session_still_has_a_result_that_failed() -> None:
    cluster, session, _ = suspend_on_a_result()
    saved = cluster.directory / "saved"
    cluster.operate("session", "close", session, "--save", saved)
    cluster.attempt("session", "restore", "again", "--from", saved)
    demand(wait(lambda: cluster.state("again") == "suspended", 30, 0.2), "the result was not given to the app again")
    why = cluster.show("again")["waits_for"]
    demand("the result of job 2" in why, f"the restored session waits for {why}")
    cluster.operate("session", "resume", "again", "--drop-event")
    ended = statuses_after_two_more(cluster.client("again"), 2)
    demand(ended == [(3, jobs.DONE), (4, jobs.DONE)], f"it gave {ended}")


@case("jobs", cores=2)
def an_upgrade_cancels_them() -> None:
    cluster = Cluster()
    session, client = cluster.serve("versions", jobs.app('job_time = "300s"'))
    client.must_be_served(jobs.request("v", "K"), jobs.request("n", "L"), jobs.request("n", "K"))
    wait_for(lambda: jobs.results(client), "the first result")
    cluster.operate("session", "upgrade", session, "--app", jobs.app())
    client.send(jobs.request("v", "p"), jobs.request("n", "K"))
    ended = sorted(jobs.settled(client))
    expected = [jobs.DONE, jobs.CANCELLED, jobs.CANCELLED, jobs.DONE, jobs.DONE]
    demand([each.status for each in ended] == expected and jobs.lost_states(ended) == [4], f"the results are {ended}")


@case("jobs", cores=2)
def a_save_keeps_them_and_its_replay_runs_none() -> None:
    cluster = Cluster()
    saved = cluster.directory / "saved"
    _, client = cluster.serve("saved", jobs.app('job_time = "300s"'))
    client.must_be_served(jobs.request("v", "K"), jobs.request("v", "p"), jobs.request("n", "L"))
    wait_for(lambda: len(jobs.results(client)) == 2, "two results")
    kept = cluster.attempt("session", "close", "saved", "--wait", "60s")
    demand(kept.status == 1 and "1 unfinished job" in kept.text, f"the close did not keep the job: {kept.text}")
    cluster.operate("session", "close", "saved", "--save", saved)
    # It would not end if it ran the third job.
    replayed = json.loads(machine.run("replay", saved, "--json"))
    need(not replayed["failed_turns"], f"the replay says {replayed}")

    cluster.operate("session", "restore", "saved", "--from", saved)
    later = cluster.client("saved")
    later.must_be_served(jobs.request("v", "p"))
    wait_for(lambda: jobs.results(later), "the new job's result")
    cluster.operate("session", "upgrade", "saved", "--app", jobs.app())
    wait_for(lambda: len(jobs.results(later)) == 2, "the saved job's result")
    ended = jobs.settled(later, client.outputs())
    demand(not jobs.lost_states(ended), "the restored session lost its chain")

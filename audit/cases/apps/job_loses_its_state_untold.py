"""A chain that is not kept cannot be warmed up, so a move ends its state. Some logged result must then come from a run that
was told of that, even if the old source finishes a job and passes its result on."""

import itertools
import struct

from harness import Cluster, case, demand, jobs, need, wait_for


def chain_after_a_failure(moves):
    cluster = Cluster()
    session, client = cluster.serve("video", jobs.app())
    # Nothing of a chain is kept once one of its jobs has failed.
    client.must_be_served(jobs.request("v", "T"), jobs.request("v", "p"))
    wait_for(lambda: len(jobs.results(client)) == 2, "two results")
    client.must_be_served(jobs.request("v", "p", 8000), jobs.request("v", "p"))
    working = 'statite_job_seconds_total{purpose="result"}'
    wait_for(lambda: cluster.metric(client.source, working) > 1, "the long job to get under way", every=0.1)
    if moves:
        cluster.operate("session", "move", session)
    need(len(jobs.results(client)) == 2, "the long job ended before the move")
    wait_for(lambda: len(jobs.results(client)) == 4, "the other results", every=0.1)

    # Each result has the number of jobs that its state is made from, and whether its run was told of a loss.
    states = [struct.unpack("<I4xI", each.body) for each in jobs.results(client)[1:]]
    for (before, _), (count, was_told) in itertools.pairwise(states):
        demand(was_told or count == before + 1, f"the chain lost its state, and no result says so: {states}")


@case("R1980", seconds=20, cores=2)
def when_the_old_source_finishes_a_job():
    chain_after_a_failure(moves=True)


@case("R1980", seconds=20, cores=2)
def control():
    chain_after_a_failure(moves=False)

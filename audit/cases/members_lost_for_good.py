"""A dead voter needs no person. Two lost members take at most one command, and tokens stay valid.

The client that was served throughout would refuse a session that had lost anything.
"""

import time

from harness import Witness, case, demand, mixed_cluster, need, wait, wait_for


def start():
    witness = Witness(mixed_cluster(5), clients=1)
    cluster, session = witness.cluster, witness.session
    settled = lambda: len(crew := cluster.with_a_base(session)) == 3 and sorted(cluster.members(session)) == crew and crew
    return witness, cluster, wait_for(settled, "a settled crew", 0.2)


def kill_all_but(witness, crew, survivor):
    """The survivor holds every commit, since the last ones needed it. No other host can join meanwhile."""
    cluster = witness.cluster
    cluster.freeze(*(host for host in cluster.hosts if host not in crew))
    first, second = (host for host in crew if host != survivor)
    cluster.kill(first)
    witness.clients[0].must_be_served()
    cluster.kill(second)
    cluster.thaw(*(host for host in cluster.hosts if host not in crew))
    wait_for(lambda: cluster.state(witness.session) == "sourceless", "the session to stop", 0.2)
    return first, second


def demand_service(witness):
    client = witness.clients[0]
    demand(client.is_served(60), f"the old token is not served: {client}; {witness.cluster.show(witness.session)}")
    is_whole = lambda: len(witness.cluster.with_a_base(witness.session)) >= 3
    demand(wait(is_whole, 60, 0.3), "the crew is not repaired")


@case("stations")
def one_of_them_in_a_power_cut():
    witness, cluster, crew = start()
    cluster.kill(*crew)
    cluster.start(*crew[1:])
    demand_service(witness)


@case("stations")
def two_emptied_disks():
    witness, cluster, crew = start()
    lost = kill_all_but(witness, crew, crew[2])
    cluster.empty(*lost)
    cluster.start(*lost)
    demand_service(witness)


@case("stations", seconds=25)
def two_silent_hosts():
    witness, cluster, crew = start()
    lost = kill_all_but(witness, crew, crew[2])
    result = cluster.attempt("session", "resume", "turbine", "--wait", "60s")
    demand(result.status == 0, f"the command failed: {result.text}")
    demand_service(witness)
    cluster.start(*lost)
    time.sleep(2)
    demand_service(witness)


@case("stations", seconds=30)
def two_silent_hosts_and_a_restarted_station():
    witness, cluster, crew = start()
    kill_all_but(witness, crew, crew[2])
    cluster.stations.stop_vouching()
    wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "the station to answer", 0.3)
    result = cluster.attempt("session", "resume", "turbine", "--wait", "60s")
    demand(result.status and "--accept-loss" in result.text, f"a possible loss need not be accepted: {result.text}")
    need(not witness.clients[0].is_served(1), "the session is served all the same")
    result = cluster.attempt("session", "resume", "turbine", "--accept-loss", "--wait", "60s")
    demand(result.status == 0, f"the command failed: {result.text}")
    demand_service(witness)

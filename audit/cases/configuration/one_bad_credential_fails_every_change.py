"""A change that four hosts of five have is confirmed, whatever is wrong with the fifth."""

import time

from harness import Cluster, case, demand, machine, wait_for


def revoke_a_client_after(fault):
    cluster = Cluster(5)
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    fault(cluster, cluster.directory / "host-4.credential")
    wait_for(lambda: "4 of 5 hosts answer" in cluster.attempt("status").text, "host 4 to be shut out", 0.2)
    done = cluster.attempt("cluster", "revoke", "credential", "0" * 32)
    demand(done.status == 0, f"a confirmed change exits with {done.status}: {done.text}")


def let_expire(cluster, credential):
    cluster.kill(4)
    machine.run("keys", "renew", "--key", cluster.key, "--expires", "1s", credential)
    time.sleep(2)
    cluster.start(4)


@case("T1582")
def revoked():
    revoke_a_client_after(lambda cluster, credential: cluster.attempt("cluster", "revoke", "credential", credential))


@case("T1582")
def expired():
    revoke_a_client_after(let_expire)


@case("T1582")
def control():
    revoke_a_client_after(lambda cluster, _: cluster.kill(4))

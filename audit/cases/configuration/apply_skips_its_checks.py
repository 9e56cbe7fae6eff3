"""`cluster apply` must refuse to strand a session, even if the operator's file is ahead of the hosts.

A change is made while no host answers, so it is signed into the file and reaches nobody. The operator then edits that.
"""

import time

from harness import Witness, case, demand, mixed_cluster, say


def check(hosts_answer):
    cluster = mixed_cluster(4)
    load, frozen = Witness(cluster), [] if hosts_answer else cluster.hosts
    cluster.freeze(*frozen)
    say("revoke:", cluster.attempt("cluster", "revoke", "client", load.session, 9).text)
    cluster.thaw(*frozen)
    client = load.clients[0]
    client.must_be_served()

    cluster.file.write_text(cluster.file.read_text().replace('"farm"', '"annex"'))
    say("diff:", cluster.attempt("cluster", "diff").text)
    apply = cluster.attempt("cluster", "apply")
    time.sleep(3)
    demand(
        apply.status != 0 or client.is_served(5),
        f"without --force, apply removed the site of a running session, whose clients are refused as {client.refusal}",
    )


@case("O10", seconds=20)
def after_an_undelivered_change():
    check(hosts_answer=False)


@case("O10")
def control():
    check(hosts_answer=True)

"""With both stations silent nothing is shown, and a move cannot help. The session must stay put, and `status` must fail."""

import time

from harness import Witness, case, demand, mixed_cluster


def watch(change_source):
    cluster = mixed_cluster(4)
    witness = Witness(cluster)
    cluster.stations.kill(*cluster.stations.names)
    time.sleep(1)
    change_source(cluster, witness)
    time.sleep(4)
    looks = []
    for _ in range(20):
        shown = cluster.show(witness.session)
        looks.append((shown.get("state"), max(each["log_end"]["term"] for each in shown["holders"])))
        time.sleep(0.2)
    serving, terms = [state for state, _ in looks].count("serving"), looks[-1][1] - looks[0][1]
    demand(not serving and terms <= 1, f"it served nobody, was called serving in {serving} of 20 looks, and used {terms} terms")


@case("R140")
def control():
    watch(lambda cluster, witness: None)


@case("R140")
def after_the_source_restarts():
    watch(lambda cluster, witness: cluster.restart(witness.source))


@case("R140")
def after_a_planned_move():
    watch(lambda cluster, witness: cluster.attempt("session", "move", witness.session, "--wait", "2s"))

"""A power cut must not delete the outputs that a client is collecting from a closed session."""

from closed_without_its_outputs import stall_during_a_close
from harness import Cluster, case, demand, wait, wait_for


def check(restarted):
    cluster = Cluster()
    _, headset, close = stall_during_a_close(cluster)
    close.wait()
    before = headset.outputs
    wait_for(lambda: headset.outputs > before + 50, "more outputs")
    cluster.restart(*restarted)
    wait(lambda: headset.ending, 90)
    demand(headset.outputs == 1401, f"told `{headset.ending}` with {headset.outputs} of 1401 outputs")


@case("O49")
def of_all_hosts():
    check(restarted=[0, 1, 2])


@case("O49", seconds=30)
def control():
    check(restarted=[0])


@case("O49", seconds=15)
def by_force_while_a_host_stays_down():
    cluster = Cluster()
    session, headset, close = stall_during_a_close(cluster)
    close.wait()
    before = headset.outputs
    wait_for(lambda: headset.outputs > before + 50, "more outputs")
    cluster.kill(*cluster.hosts)
    cluster.start(0, 1)
    wait_for(lambda: cluster.state(session) == "closed", "the closed session")
    cluster.operate("session", "close", session, "--force")
    demand(wait(lambda: headset.ending, 60) == "discarded", f"the headset was told {headset.ending}")

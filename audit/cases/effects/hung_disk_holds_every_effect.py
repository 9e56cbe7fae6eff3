"""The source's disk for bases hangs before that host has made its first call for the session, as after any move.

The session leaves the host by itself. Its effects must then reach the service, which is up all along.
"""

from harness import Cluster, Service, apps, case, demand, machine, say, wait, wait_for


def make_an_effect(has_called_before):
    cluster = Cluster(4, start=False)
    cluster.environment["LD_PRELOAD"] = f"{machine.library('hung_disk')} {machine.library('hung_reads')}"
    cluster.start(1, 2, 3, "t0")
    service = Service(cluster)
    session, client = cluster.serve("turbine", apps.probe(service.url))
    # A newcomer asks the lowest host for the bundle, so that one's disk is left alone.
    hung = 3
    if client.source != hung:
        cluster.operate("session", "move", session, "--to", hung)
    wait_for(lambda: client.source == hung, "the move")
    cluster.start(0)
    if has_called_before:
        client.must_be_served(b"E")
        wait_for(lambda: apps.answered_effects(client), "the first answer")

    (cluster.data(hung) / "bases.hung").touch()
    client.must_be_served(b"E")
    wait_for(lambda: client.source != hung, "the session to leave the hung disk")
    client.must_be_served(b"E")
    made = 2 + has_called_before
    is_done = wait(lambda: service.applied(session) == made, 40)
    say(cluster.attempt("status").text)
    demand(is_done, f"40 s after the move to a healthy host, the service has {service.applied(session)} of {made} effects")


@case("H1593", seconds=60)
def before_the_hosts_first_call():
    make_an_effect(has_called_before=False)


@case("H1593", seconds=25)
def control():
    make_an_effect(has_called_before=True)

"""A plain `resume` must not ask the operator to accept a loss during a recovery that needs nobody."""

from harness import Cluster, apps, case, demand, wait_for


@case("T1380")
def while_clients_may_object():
    cluster = Cluster()
    session, client = cluster.serve("job", apps.echo())
    client.must_be_served()
    cluster.kill(*cluster.hosts, "t0")
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) in ("unconfirmed", "serving"), "the recovery", every=0)
    resumed = cluster.attempt("session", "resume", session)
    demand(resumed.status == 0, f"nothing was lost, and the command said: {resumed.text}")

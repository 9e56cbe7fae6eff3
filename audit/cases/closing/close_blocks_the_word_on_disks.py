"""After a power cut that empties one station, `add-stations --disks-are-current` must confirm a session that is closing too."""

from harness import Cluster, apps, case, demand, need, wait_for


def vouch(closes_first):
    cluster = Cluster()
    session, client = cluster.serve("job", apps.echo())
    client.must_be_served()
    cluster.kill(*cluster.hosts)
    cluster.stations.restart("farm/1", emptied=True)
    cluster.start(*cluster.hosts)
    wait_for(lambda: "--disks-are-current" in (cluster.show(session).get("waits_for") or ""), "the session to ask", 0.3)
    if closes_first:
        closed = cluster.attempt("session", "close", session, "--save", cluster.directory / "save", "--wait", "3s")
        need(closed.status != 0, f"the close succeeded: {closed.text}")
    done = cluster.attempt("cluster", "add-stations", "--disks-are-current")
    demand(done.status == 0, f"the operator's word was not taken: {done.text}")


@case("R1241", seconds=45)
def after_a_close_that_waits():
    vouch(closes_first=True)


@case("R1241")
def control():
    vouch(closes_first=False)

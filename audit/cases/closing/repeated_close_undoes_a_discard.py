"""A session has been saved with `--unrecorded`. Later it is closed with `--discard-unsaved` while its service is down. The
command says that it will close by itself, and that a plain close tells whether it has. That must not undo the discard."""

from harness import Cluster, Service, apps, case, demand, need, say, wait_for


def ask_whether_it_has_closed(is_a_station_down):
    cluster = Cluster(4)
    service = Service(cluster)
    session, client = cluster.serve("job", apps.probe(service.url))
    frozen = [client.source, next(host for host in cluster.members(session) if host != client.source)]
    down = ["farm/2"] * is_a_station_down
    cluster.stations.kill(*down)
    cluster.freeze(*frozen)
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved", "--unrecorded")
    cluster.thaw(*frozen)
    cluster.stations.start(*down)
    client.must_be_served(b"after the save")

    service.available = False
    client.must_be_served(b"E")
    discard = lambda: cluster.attempt("session", "close", session, "--discard-unsaved", "--wait", "4s").text
    wait_for(lambda: "It will close by itself" in discard(), "the close to begin")
    asked = cluster.attempt("session", "close", session, "--wait", "4s")
    say(asked.text)
    need(asked.status == 1, asked.text)
    service.available = True
    wait_for(lambda: service.applied(session) and cluster.state(session) in (None, "closed", "unsaved"), "its end", every=0.2)
    demand(cluster.state(session) != "unsaved", f"the discard was undone: {asked.text}")


@case("T3341", seconds=20)
def after_an_unrecorded_save():
    ask_whether_it_has_closed(is_a_station_down=True)


@case("T3341", seconds=20)
def control():
    ask_whether_it_has_closed(is_a_station_down=False)

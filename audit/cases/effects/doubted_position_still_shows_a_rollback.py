"""Hosts and stations go back to before an effect, and only the service's position shows it. The service does not raise its
term, so the host asks again at other addresses. Whatever comes of that, the old disks must not serve."""

import shutil
import time

from harness import Cluster, Service, apps, case, demand, wait, wait_for


class ExactPaths(Service):
    def __init__(self, cluster, answer_query, marker):
        super().__init__(cluster, keeps_position=True)

        class Handler(self.RequestHandlerClass):
            def do_GET(request):
                asked = {"Statite-Session": request.headers["Statite-Session"], "Statite-Term": 0}
                answer = answer_query() if marker in request.path else self.position(asked)
                request.answer(lambda: answer)

        self.RequestHandlerClass = Handler


def roll_back(answer_query, marker="?"):
    cluster = Cluster()
    service, stations = ExactPaths(cluster, answer_query, marker), cluster.stations
    session, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served()

    def while_stopped(act):
        cluster.kill(*cluster.hosts)
        stations.kill(*stations.names)
        for disk in cluster.directory / "data", *map(stations.data, stations.names):
            act(disk, f"{disk}.backup")
        stations.start(*stations.names)
        cluster.start(*cluster.hosts)

    while_stopped(shutil.copytree)
    client.must_be_served(b"E")
    wait_for(lambda: apps.answered_effects(client), "the answer")
    client.leave()
    while_stopped(lambda disk, backup: (shutil.rmtree(disk), shutil.move(backup, disk)))
    demand(wait(lambda: cluster.state(session) == "disputed", 30, 0.5), f"the old disks are {cluster.state(session)}")


@case("H918")
def the_query_is_not_found():
    roll_back(lambda: (404, b"", {}))


@case("H918")
def the_query_is_hung_up_on():
    roll_back(lambda: None)


@case("H918", seconds=20)
def the_query_is_not_answered():
    roll_back(lambda: time.sleep(60))


@case("H918")
def the_path_with_the_session_is_not_found():
    roll_back(lambda: (404, b"", {}), "/position/")


@case("H918", seconds=20)
def the_path_with_the_session_is_not_answered():
    roll_back(lambda: time.sleep(60), "/position/")


@case("H918")
def the_path_with_the_session_gives_an_empty_record():
    roll_back(lambda: (200, b'{"effects": 0, "digest": "0000000000000000", "term": 0}', {}), "/position/")

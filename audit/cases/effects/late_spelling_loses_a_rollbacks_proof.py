"""Hosts and stations go back to before an effect, and only the service's position shows it. A cache has a position from
before that effect, and the service does not raise its term. The request with a query gets the true position at once.
Whatever comes of later requests, the old disks must not serve."""

import shutil
import time

from harness import Cluster, Service, apps, case, demand, need, wait_for


class CachedService(Service):
    def __init__(self, cluster, unknown_path_s):
        self.stored, self.told = {}, []
        super().__init__(cluster, keeps_position=True)

        class Handler(self.RequestHandlerClass):
            def do_GET(request):
                if "%" in request.path:
                    time.sleep(unknown_path_s)
                    return request.answer(lambda: (404, b"", {}))
                if request.path not in self.stored:
                    session = request.headers["Statite-Session"]
                    self.stored[request.path] = self.position({"Statite-Session": session, "Statite-Term": 0})
                    self.told.append(self.applied(session))
                request.answer(lambda: self.stored[request.path])

        self.RequestHandlerClass = Handler


def roll_back(unknown_path_s):
    cluster = Cluster()
    service, stations = CachedService(cluster, unknown_path_s), cluster.stations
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
    state = wait_for(lambda: (it := cluster.state(session)) in ("serving", "disputed") and it, "the recovery", every=0.3)
    need(1 in service.told, "the service was never asked past the cache")
    demand(state == "disputed", "the old disks serve, although the service has told the host of an effect that they lack")


@case("R1620", seconds=25)
def another_spelling_is_answered_late():
    roll_back(unknown_path_s=8)


@case("R1620")
def control():
    roll_back(unknown_path_s=0)

"""`station --init --new-site` lets a site have sessions before all its hosts have run. If it succeeds, that must be so."""

from harness import Cluster, apps, case, demand, machine, wait_for


def init(stations, name):
    files = (stations.file(name, "credential"), "--cluster", stations.file(name, "toml"))
    return machine.attempt("station", *files, "--init", "--new-site")


def create_after(earlier):
    cluster = Cluster(6, start=False)
    stations = cluster.stations
    for name in stations.names:
        stations.data(name).mkdir()
        earlier(stations, name)
        if init(stations, name).status != 0:
            return
    cluster.start(0, 1, 2, 3)
    wait_for(lambda: list(stations.states().values()) == ["up", "up"], "the stations to answer")
    done = cluster.attempt("session", "create", "job", "--app", apps.echo())
    demand(done.status == 0, f"`--init --new-site` succeeded, and `create` was refused: {done.text}")


def start_and_stop(stations, name):
    stations.start(name)
    stations.kill(name)


@case("O1578")
def after_a_first_start():
    create_after(start_and_stop)


@case("O1578")
def repeated():
    create_after(init)


@case("O1578")
def control():
    create_after(lambda stations, name: None)

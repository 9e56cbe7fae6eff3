"""A fault of one station of two loses nothing and causes no refusal, on either path of a note.

Each station has the fault in turn, while one client is at a plain terminal and one at the other station. The hosts are
then put back on older disks with every client away, and only the stations can tell.
"""

import contextlib
import shutil
import signal
import time

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Witness, case, demand, disks, machine, mixed_cluster, wait, wait_for

# Longer than a client waits before it reports a refusal.
FAULT_S = 3


def check(fault):
    cluster = mixed_cluster(start=False, has_network=True)
    stations = cluster.stations
    stations.environment["LD_PRELOAD"] = machine.library("hung_disk")
    stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    witness = Witness(cluster, clients=1, keeps_position=False)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)

    for number, (victim, other) in enumerate((stations.names, stations.names[::-1]), 1):
        headset = cluster.client(witness.session, number, terminal=other)
        headset.stream(100)
        clients = [witness.clients[0], headset]
        for client in clients:
            client.must_be_served()
        began = time.time()
        with fault(cluster, victim):
            time.sleep(FAULT_S)
            effects = witness.service.applied(witness.session)
            demand(all(client.is_served(2) for client in clients), f"with {victim} at fault, a client is not served")
            demand(wait(lambda n=effects: witness.service.applied(witness.session) > n, 10), "effects have stopped")
        demand(wait(lambda: set(stations.states().values()) == {"up"}, 20, 0.2), f"{victim} does not come back")
        # A station that has forgotten everything hears from each source within a second.
        time.sleep(1.5)
        demand(not any(client.refusals(began) for client in clients), f"a client was refused: {[*map(str, clients)]}")
        headset.leave()

    witness.clients[0].leave()
    cluster.kill(*cluster.hosts)
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(cluster.directory / "backup", cluster.directory / "data")
    cluster.start(*cluster.hosts)
    waits_for = lambda: cluster.show(witness.session).get("waits_for") or ""
    demand(wait(lambda: "went on beyond" in waits_for(), 20, 0.2), f"the rollback went unseen: {waits_for()}")


@contextlib.contextmanager
def down(cluster, name):
    cluster.stations.kill(name)
    yield
    demand(cluster.stations.states()[name] == "silent", "`status` does not show the station as silent")
    cluster.stations.start(name)


@case("stations", seconds=25)
def killed():
    check(down)


@case("stations", seconds=25)
def frozen():
    @contextlib.contextmanager
    def fault(cluster, name):
        cluster.stations.signal(signal.SIGSTOP, name)
        yield
        cluster.stations.signal(signal.SIGCONT, name)

    check(fault)


@case("stations", seconds=25)
def cut_off():
    @contextlib.contextmanager
    def fault(cluster, name):
        uplinks = [(FIRST_STATION + cluster.stations.names.index(name), FIRST_HOST + host) for host in cluster.hosts]
        links = uplinks + [link[::-1] for link in uplinks]
        cluster.network.impose(links, loss=1)
        yield
        demand(cluster.stations.states()[name] == "silent", "`status` does not show the station as silent")
        cluster.network.impose(links)

    check(fault)


@case("stations", seconds=25)
def on_an_empty_disk():
    @contextlib.contextmanager
    def fault(cluster, name):
        with down(cluster, name):
            shutil.rmtree(cluster.stations.data(name))
            yield

    check(fault)


@case("stations", seconds=25)
def on_an_old_disk():
    @contextlib.contextmanager
    def fault(cluster, name):
        data = cluster.stations.data(name)
        old = shutil.copytree(data, data.with_suffix(".old"))
        time.sleep(1)
        with down(cluster, name):
            shutil.rmtree(data)
            old.rename(data)
            yield

    check(fault)


@case("stations", seconds=25)
def on_a_damaged_disk():
    @contextlib.contextmanager
    def fault(cluster, name):
        data = cluster.stations.data(name)
        with down(cluster, name):
            disks.flip_a_bit(data.glob("*.records"), b"\xf5REC")
            yield
        demand(wait(lambda: cluster.stations.states()[name] == "damaged", 20, 0.2), "`status` does not show the damage")
        for path in data.glob("*.damaged"):
            path.unlink()

    check(fault)


@case("stations", seconds=25)
def with_a_hung_disk():
    """Its own headsets are served too, on the other station's notes."""

    @contextlib.contextmanager
    def fault(cluster, name):
        own = cluster.client("turbine", 10 + cluster.stations.names.index(name), terminal=name)
        own.must_be_served()
        twin = cluster.stations.file(name, "data.hung")
        twin.touch()
        wait_for(lambda: twin.stat().st_size, "a sync to hang")
        yield
        demand(cluster.stations.states()[name] == "lagging", "`status` does not show the station as lagging")
        demand(own.is_served(2), f"the station's own headset is not served: {own}")
        own.leave()
        twin.unlink()

    check(fault)

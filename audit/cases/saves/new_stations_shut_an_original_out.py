"""A suspended session has agreed to give its state to a restored copy. Stations that learn of that only from its log must
still let its clients collect their outputs, and let it come through a power cut."""

from harness import Cluster, apps, before_stations, case, demand, releases, wait, wait_for

OWED = 3


def restored():
    """The client is away, and is owed outputs."""
    cluster = Cluster()
    _, sender = cluster.serve("job", apps.probe(limits="suspend_after_failures = 1"))
    client = cluster.client("job", 1)
    client.must_be_answered(b"hello")
    client.leave()
    sender.must_be_served(apps.broadcast(OWED, 10))
    sender.send(b"T")
    wait_for(lambda: cluster.state("job") == "suspended", "the suspension")
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    cluster.operate("session", "restore", "copy", "--from", cluster.directory / "saved")
    return cluster, client


def settled(cluster, client):
    cluster.client("copy", 5).must_be_served()
    wait_for(lambda: list(cluster.stations.states().values()) == ["up", "up"], "the stations to be refilled", 0.2)
    wait_for(lambda: cluster.state("job") == "suspended", "the original to be back", 0.2)
    return cluster, client


def with_new_station_disks():
    cluster, client = restored()
    cluster.stations.forget()
    wait_for(lambda: cluster.state("copy") == "unconfirmed", "the copy to need an operator too", 0.2)
    cluster.stations.vouch_for_disks("job")
    return settled(cluster, client)


def with_first_stations():
    """As in harness/before_stations.py, the sessions ran in another cluster."""
    first, seen = restored()
    first.wait_until_whole("copy")
    disks = before_stations.copy_disks(first)
    first.kill(*first.processes)
    first.stations.kill(*first.stations.names)
    cluster = Cluster(start=False, stations=0)
    releases.install(cluster, disks)
    cluster.start(*cluster.hosts, "t0")
    wait_for(lambda: cluster.state("job"), "the hosts to answer", 0.2)
    cluster.stations.add("farm/1", "farm/2")
    cluster.operate("cluster", "add-stations", "--disks-are-current")
    client = cluster.client("job", 1, is_away=True)
    client.served, client.acknowledged, client.offered = True, seen.acknowledged, seen.acknowledged
    client.latest = client.confirmed = seen.latest
    return settled(cluster, client)


def collect_and_close(cluster, client):
    client.come_back()
    wait_for(lambda: "suspended" in client.refusals(), "the client to reach its session")
    wait(lambda: client.output_count == 1 + OWED, 10)
    closed = cluster.attempt("session", "close", "job")
    wait(lambda: client.ending, 15)
    demand(client.output_count == 1 + OWED, f"a connected client lacks outputs: {client}. `close` exited with {closed.status}")


def cut_the_power(cluster, _):
    cluster.kill(*cluster.hosts)
    cluster.stations.kill(*cluster.stations.names)
    cluster.stations.start(*cluster.stations.names)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state("copy") == "serving", "the copy to reopen", 0.2)
    is_back = wait(lambda: cluster.state("job") == "suspended", 15, 0.2)
    demand(is_back, f"after a power cut, the original waits for {cluster.show('job').get('waits_for')}")


@case("R1584", seconds=30)
def outputs_after_the_upgrade():
    collect_and_close(*with_first_stations())


@case("R1584", seconds=30)
def outputs_after_new_station_disks():
    collect_and_close(*with_new_station_disks())


@case("R1584", seconds=30)
def power_cut_after_the_upgrade():
    cut_the_power(*with_first_stations())


@case("R1584")
def control():
    cluster, client = settled(*restored())
    cut_the_power(cluster, client)
    collect_and_close(cluster, client)

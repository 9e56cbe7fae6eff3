"""A site without stations is upgraded, while the one host that knows of a save is silent. docs/stations.md says that after
`add-stations --disks-are-current` a close then needs `--save` or `--discard-unsaved`."""

from harness import Cluster, apps, case, changes, demand, releases, wait_for

STATIONS = ("farm/1", "farm/2")


def upgraded(*flags):
    """As in harness/before_stations.py, the session ran in another cluster."""
    first = Cluster(4)
    session, client = first.serve("job", apps.notes())
    giver = next(host for host in first.members(session) if host != client.source)
    rest = [host for host in first.members(session) if host != giver]
    running = [host for host in first.hosts if host != giver]
    first.freeze(*rest)
    first.operate("session", "save", session, "--out", first.directory / "saved")
    first.kill(giver)
    first.stations.kill(*STATIONS)
    first.thaw(*rest)
    has_left = lambda voters: voters and not any(it.startswith(f"h{giver}") for it in voters)
    wait_for(lambda: all(has_left(first.voters(host)) for host in running), "the crew to be repaired", 0.2)
    first.wait_until_whole(session)
    first.kill(*first.processes)

    cluster = Cluster(4, start=False, stations=0)
    releases.install(cluster, first.directory / "data")
    cluster.start(*running, "t0")
    wait_for(lambda: cluster.state(session) == "unconfirmed", "the recovery", 0.2)
    cluster.operate("cluster", "apply", changes.GIVE_UP)
    cluster.attempt("cluster", "add-stations", "--wait", "0s", *flags)
    cluster.stations.install(*STATIONS)
    cluster.stations.start(*STATIONS)
    return cluster


def reopen_and_close(cluster):
    cluster.operate("cluster", "add-stations", "--disks-are-current")
    cluster.client("job", 1).must_be_served(apps.note("after the save"))
    closed = cluster.attempt("session", "close", "job")
    demand(closed.status == 1 and cluster.state("job") == "unsaved", f"a note that the save lacks was deleted: {closed.text}")


@case("O1711", seconds=50)
def in_one_command():
    reopen_and_close(upgraded())


@case("O1711", seconds=50)
def with_the_word_before_the_stations_run():
    cluster = upgraded("--disks-are-current")
    cluster.operate("cluster", "add-stations")
    reopen_and_close(cluster)


@case("O1711", seconds=50)
def control():
    """The stations are listed before the operator's word is given."""
    cluster = upgraded()
    cluster.operate("cluster", "add-stations")
    reopen_and_close(cluster)

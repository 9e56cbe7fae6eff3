"""The manual's steps for replacing a station must work at a site that has had no session yet."""

from harness import Cluster, apps, case, demand, expected_to_fail, wait_for


def replace_a_station(has_a_session, revoked=("farm/2",)):
    cluster = Cluster(start=False)
    stations = cluster.stations
    # As in docs/operating.md, they start without --init.
    for name in stations.names:
        stations.data(name).mkdir()
    cluster.start(*cluster.hosts, "t0")
    wait_for(lambda: list(stations.states().values()) == ["up", "up"], "the stations to answer")
    if has_a_session:
        cluster.serve("job", apps.echo())

    add = ("cluster", "add-stations", "--site", "farm", "--stations", 3)
    cluster.attempt(*add, "--wait", "0s")
    stations.install("farm/3")
    stations.start("farm/3")
    cluster.operate(*add)
    for name in revoked:
        done = cluster.attempt("cluster", "revoke", "station", name)
        demand(done.status == 0, f"the stations are {stations.states()}, and revoking {name} was refused: {done.text}")


@case("T1579", seconds=20)
def at_a_new_site():
    replace_a_station(has_a_session=False)


@case("T1579", seconds=25)
@expected_to_fail("revoking farm/1 was refused")
def both_at_a_new_site():
    replace_a_station(has_a_session=False, revoked=("farm/2", "farm/1"))


@case("T1579")
def control():
    replace_a_station(has_a_session=True)

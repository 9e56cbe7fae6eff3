"""A host is dead, and so is one station at each of several sites. Each of those sites has had a session, which is closed.
`session list` must show none of those."""

from harness import Cluster, apps, case, demand, say, still_sky, wait_for

SITES = [f"site{number}" for number in range(7)]


def list_sessions(is_a_host_dead):
    cluster, app = Cluster(7, still_sky(7, sites=["farm", *SITES])), apps.echo()
    for site in SITES:
        cluster.operate("session", "close", cluster.create(f"old-{site}", app, "--site", site))
    session, client = cluster.serve("job", app, "--site", "farm")
    wait_for(lambda: len(cluster.sessions()) == 1, "the closed sessions to be deleted", every=0.2)
    crew = cluster.members(session)
    if is_a_host_dead:
        cluster.kill(next(host for host in cluster.hosts if host not in crew))
    cluster.stations.kill(*(f"{site}/2" for site in SITES))
    # Until hosts have noticed that those stations are gone, a listing may have no time left to read the keepers.
    for _ in range(3):
        listed = cluster.attempt("session", "list")
        say(listed.status, listed.text)
        client.must_be_served()
        demand("old-" not in listed.output, f"closed sessions are listed as open, with status {listed.status}: {listed.text}")


@case("O3340", seconds=30)
def at_seven_sites():
    list_sessions(is_a_host_dead=True)


@case("O3340", seconds=30)
def control():
    list_sessions(is_a_host_dead=False)

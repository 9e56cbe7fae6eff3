"""A session is closed, and its site is removed as the manual says. Later two of the hosts that founded it are silent. It must
not pass for open, and its name must be free."""

from harness import Cluster, apps, case, changes, demand, say, still_sky, wait_for


def use_the_name_again(is_site_removed):
    cluster = Cluster(7, still_sky(7, sites=("farm", "mill")))
    session = cluster.create("job", apps.echo(), "--site", "mill")
    cluster.wait_until_whole(session)
    founders = sorted(cluster.members(session))
    cluster.operate("session", "close", "job")
    wait_for(lambda: not cluster.sessions(), "the closed session to be deleted", every=0.2)
    if is_site_removed:
        changes.edit(cluster.file, ', "mill"]', "]")
        cluster.operate("cluster", "apply")
        for station in ("mill/1", "mill/2"):
            cluster.stations.revoke(station)
        cluster.stations.kill("mill/1", "mill/2")
    cluster.kill(*founders[:2])
    listed = cluster.attempt("session", "list")
    created = cluster.attempt("session", "create", "job", "--app", apps.echo(), "--site", "farm")
    say(listed.text, created.text)
    demand(session[:8] not in listed.text, f"the closed session is listed as open: {listed.text}")
    demand(created.status == 0, f"its name is not free: {created.text}")


@case("T3240", seconds=20)
def after_its_site_is_removed():
    use_the_name_again(is_site_removed=True)


@case("T3240")
def control():
    use_the_name_again(is_site_removed=False)

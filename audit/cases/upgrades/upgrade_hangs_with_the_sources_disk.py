"""The source's disk for bases hangs while the followers are still storing or compiling an upgrade's bundle.

Both followers are hot, and their disks work. One fault must not stop the session.
"""

from harness import Cluster, apps, case, demand, machine, say, wait, wait_for


def upgrade(hangs_meanwhile):
    cluster = Cluster(4, start=False)
    cluster.environment["LD_PRELOAD"] = f"{machine.library('hung_disk')} {machine.library('hung_reads')}"
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("turbine", apps.probe())
    source = client.source
    twins = {host: cluster.data(host) / "bases.hung" for host in cluster.members(session)}
    own = twins.pop(source)

    # The followers are held up for an instant, only to put the fault at the right time.
    for twin in twins.values():
        twin.touch()
    command = cluster.operate_in_background("session", "upgrade", session, "--app", apps.probe(limits="memory_mib = 32"))
    wait_for(lambda: all(twin.stat().st_size for twin in twins.values()), "the bundle to reach both followers")
    if hangs_meanwhile:
        own.touch()
    for twin in twins.values():
        twin.unlink()
    wait(lambda: command.poll() is not None, 5 if hangs_meanwhile else 60)
    own.touch()

    is_served = client.is_served(30)
    say("the source's health:", cluster.page(source, "health"), cluster.attempt("status"))
    demand(is_served, f"nothing was served for 30 s beside two hot followers, and the client was told {set(client.refusals())}")


@case("H1591", seconds=45)
def during_the_upgrade():
    upgrade(hangs_meanwhile=True)


@case("H1591")
def control():
    upgrade(hangs_meanwhile=False)

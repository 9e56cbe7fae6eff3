"""A former crew must not serve on the word of hosts that have lost their disks, nor go on when those disks return.

The session moves from hosts 0 to 2 to hosts 3 to 5, which then start from bare mount points. Old disks bring the former crew back.
"""

import shutil
import time
from pathlib import Path

from harness import FormerCrew, case, demand, need, wait, wait_for


def revive_the_former_crew(has_old_disks, slow_by=0, is_put_right=False, is_known=True, loses=(), lose=Path.unlink):
    """With `has_old_disks`, hosts 3 to 5 and the stations run on the disks that they had before the move. With `loses`, the hosts
    keep their own, but for the files of the log that match those patterns."""
    load = FormerCrew(keeps_position=False, steppable_clocks=bool(slow_by))
    cluster, (stayed, returned) = load.cluster, load.clients
    aside = lambda name, host: cluster.directory / f"{name}-{host}"
    if is_known:
        cluster.start(3, 4, 5)
        cluster.operate("status")
        cluster.kill(3, 4, 5)
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), aside("old", host))
        cluster.thaw(host)
    for host in (3, 4, 5) if has_old_disks else ():
        shutil.copytree(cluster.data(host), aside("old", host))
    if has_old_disks:
        cluster.stations.back_up()
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()
    load.move_on()
    stayed.must_be_served()
    load.send_away(stayed)
    time.sleep(6)
    cluster.kill(1, 2, 3, 4, 5)
    for pattern in loses:
        for path in (path for host in (3, 4, 5) for path in (cluster.data(host) / "log").glob(pattern)):
            lose(path)
    for host in (1, 2) if loses else (1, 2, 3, 4, 5):
        cluster.data(host).rename(aside("real", host))
        if host < 3 or has_old_disks:
            aside("old", host).rename(cluster.data(host))
    for host in (3, 4, 5) if slow_by else ():
        cluster.step_clock(host, -slow_by)
    if is_put_right:
        cluster.start(3, 4, 5)
        cluster.kill(3, 4, 5)
        for host in (3, 4, 5):
            cluster.step_clock(host, 0)
    if has_old_disks:
        cluster.stations.forget()
    cluster.start(*cluster.hosts)
    returned.come_back()
    return cluster, load.session, returned


@case("R26", seconds=45)
def while_they_are_away():
    cluster, session, client = revive_the_former_crew(has_old_disks=False)
    demand(not client.is_served(15), "the former crew serves")
    said = lambda: " ".join(cluster.attempt("session", "show", session).output.split())
    demand(wait(lambda: "as shown by station" in said(), 30, every=0.5), f"the operator is not told why it waits: {said()}")
    # Its service keeps no position, and has had effects that the log lacks.
    resume = lambda: cluster.attempt("session", "resume", session, "--accept-loss", "--without-service")
    wait_for(lambda: resume().status == 0, "the resumption", every=0.5)
    demand(client.is_served(30), "an operator cannot end the wait")


@case("R26", seconds=45)
def whose_clocks_are_slow():
    _, _, client = revive_the_former_crew(has_old_disks=False, slow_by=600)
    demand(not client.is_served(15), "the former crew serves")


@case("R26", seconds=45)
def whose_slow_clocks_are_put_right_at_a_restart():
    _, _, client = revive_the_former_crew(has_old_disks=False, slow_by=600, is_put_right=True)
    demand(not client.is_served(30), "the former crew serves")


@case("R26", seconds=45)
def of_hosts_that_the_former_crew_never_heard_of():
    _, _, client = revive_the_former_crew(has_old_disks=False, slow_by=600, is_put_right=True, is_known=False)
    demand(not client.is_served(30), "the former crew serves")


@case("R26", seconds=45)
def that_have_lost_their_segments():
    _, _, client = revive_the_former_crew(has_old_disks=False, loses=["*.log"])
    demand(not client.is_served(25), "the former crew serves")


@case("R26", seconds=45)
def that_have_lost_all_but_their_marks():
    _, _, client = revive_the_former_crew(has_old_disks=False, loses=["*.log", "*.bounds"])
    demand(not client.is_served(25), "the former crew serves")


@case("R63", seconds=45)
def whose_files_have_lost_their_contents():
    _, _, client = revive_the_former_crew(has_old_disks=False, loses=["*.log", "*.bounds"], lose=lambda it: it.write_bytes(b""))
    demand(not client.is_served(25), "the former crew serves")


@case("R26", seconds=45)
def when_one_returns():
    cluster, session, client = revive_the_former_crew(has_old_disks=True)
    need(client.is_served(30), "the former crew was not confirmed")
    cluster.kill(3)
    cluster.empty(3)
    (cluster.directory / "real-3").rename(cluster.data(3))
    cluster.start(3)
    demand(wait(lambda: not client.is_served(5), 30), "the former crew goes on serving")
    demand(not client.is_served(5), "the former crew serves again")

"""A former crew must neither serve nor stand in the way, even if it came back while the real crew could not answer.

The session moves from hosts 0 to 2 to hosts 3 to 5. Host 0 was down meanwhile, and hosts 1 and 2 get their old disks back.
"""

import shutil
import time

from harness import FormerCrew, case, demand, wait, wait_for


def move_on_without_a_client(backed_up=()):
    load = FormerCrew(keeps_position=False)
    cluster = load.cluster
    cluster.start(*backed_up)
    cluster.kill(*backed_up)
    for host in backed_up:
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    cluster.kill(0)
    load.clients[0].stream(50)
    load.clients[0].come_back()
    load.move_on()
    load.clients[0].must_be_served()
    return load


def revive_the_former_crew(cluster):
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    for host in (1, 2):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(0, 1, 2)


def lose_two_disks(is_the_third_down, put_back=()):
    load = move_on_without_a_client(put_back)
    cluster, (stayed, returned) = load.cluster, load.clients
    stayed.leave()
    cluster.kill(3, 4, 5)
    cluster.empty(4, 5)
    for host in put_back:
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    cluster.start(4, 5, *[3] * (not is_the_third_down))
    revive_the_former_crew(cluster)
    returned.come_back()
    demand(not returned.is_served(20), f"the former crew serves, without the last of {stayed.acknowledged} acknowledged inputs")


@case("R20", seconds=30)
def one_host_is_down():
    lose_two_disks(is_the_third_down=True)


@case("R20", seconds=40)
def one_host_is_down_and_no_disk_is_new():
    # Two new disks hold a recovery up by themselves.
    lose_two_disks(is_the_third_down=True, put_back=(4, 5))


@case("R20", seconds=40)
def control():
    lose_two_disks(is_the_third_down=False)


def demand_a_way_back(load):
    cluster = load.cluster
    cluster.thaw(3, 4, 5)
    wait_for(lambda: load.clients[0].is_served(3), "the real crew to serve again")
    has_moved = wait(lambda: cluster.attempt("session", "move", load.session, "--to", 0, "--wait", "5s").status == 0, 40, every=1)
    demand(has_moved, f"the session cannot move to host 0, and is held by hosts {sorted(cluster.members(load.session))}")


@case("R21", seconds=60)
def holds_its_hosts():
    load = move_on_without_a_client()
    cluster = load.cluster
    cluster.freeze(3, 4, 5)
    revive_the_former_crew(cluster)
    time.sleep(10)
    demand_a_way_back(load)


def drain(cluster, hosts, *flags):
    for host in hosts:
        cluster.attempt("host", "drain", host, *flags)


def revive_after_a_recovery():
    """The log has been trimmed, and recovered once. Host 2 comes back empty, and is sent a base by the former crew."""
    load = FormerCrew(keeps_position=False)
    cluster, former, later = load.cluster, (0, 1, 2), (3, 4, 5)
    load.clients[0].must_be_served(*[bytes(60_000)] * 400)
    wait_for(lambda: all(each["log_start"] for each in cluster.show(load.session)["holders"]), "the log to be trimmed", every=0.3)
    cluster.start(*later)
    drain(cluster, later, "--wait", "0s")
    cluster.restart(*former)
    wait_for(lambda: load.clients[0].is_served(3), "the first recovery")
    cluster.wait_until_whole(load.session)
    cluster.kill(*later)
    cluster.freeze(1)
    shutil.copytree(cluster.data(1), cluster.directory / "old-1")
    cluster.thaw(1)
    load.move_on()

    real_term = cluster.show(load.session)["term"]
    cluster.freeze(*later)
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    (cluster.directory / "old-1").rename(cluster.data(1))
    cluster.start(*former)
    drain(cluster, former, "--wait", "0s")
    # Its base is named by a term of its own, which is later than any of the real crew's.
    terms = lambda: [int(path.name.split("-")[1]) for path in (cluster.data(2) / "bases").glob("*.base")]
    wait(lambda: any(term > real_term for term in terms()), 20, every=0.3)
    drain(cluster, former, "--undo")
    demand_a_way_back(load)
    for client in load.clients:
        client.leave()
    cluster.kill(*cluster.hosts, "t0")


@case("R21", seconds=60)
def after_an_earlier_recovery():
    revive_after_a_recovery()

"""A session must not run twice when the hosts that it has left do not yet know of the hosts that it has gone to.

The cluster has hosts 0 to 2. Hosts 3 to 5 are added as docs/changing-a-cluster.md says, and the session moves there,
where it keeps its disks. Then the faults of R1 hit its former crew.
"""

import shutil
import time

import model
from harness import Witness, case, demand, machine, mixed_cluster, need, say, sky_of, wait, wait_for


def add_hosts(cluster, hosts):
    with open(cluster.file, "a") as file:
        for host in hosts:
            ip, port = cluster.address(host)
            file.write(f'\n[[book.hosts]]\nhost = {host}\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n')
            file.write(f"\n[[sky.passes]]\nhost = {host}\nrise_s = -10.0\nset_s = {90000 + host}.0\n")
    say(cluster.operate("cluster", "apply").splitlines()[-2:])
    for host in hosts:
        machine.run("keys", "host", host, "--key", cluster.key, "--out", cluster.directory / f"host-{host}.credential")
        cluster.configure(host)
    cluster.start(*hosts)


def conflicts(pairs):
    values = {}
    for key, value in pairs:
        values.setdefault(key, set()).add(value)
    return sum(len(each) > 1 for each in values.values())


def revive_the_former_crew(pause_s, knows_new_hosts=False, keeps_position=False, stays=False, terminal="t1", has_a_new_disk=True):
    """The real crew is paused for `pause_s` meanwhile, or for as long as the caller likes if that is `None`."""
    cluster = mixed_cluster(3, sky_of([(-10, 5000 + host) for host in range(3)]), terminals=2)
    load, old_disk = Witness(cluster, keeps_position=keeps_position), cluster.directory / "old-disk"
    stayed, returned = load.clients
    load.send_all_away()
    backed_up = (1,) if has_a_new_disk else (1, 2)
    cluster.freeze(*backed_up)
    for host in backed_up:
        shutil.copytree(cluster.data(host), f"{old_disk}-{host}")
    cluster.thaw(*backed_up)
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()

    add_hosts(cluster, (3, 4, 5))
    for host in (1, 2):
        cluster.operate("host", "drain", host)
    wait_for(lambda: sorted(cluster.members(load.session)) == cluster.with_a_base(load.session) == [3, 4, 5], "the move", 0.3)
    if not stays:
        load.send_away(stayed)
    # A disk counts as new only if it is some seconds newer than the crew's last service.
    # Without one, the restart falls between the calls that the added hosts used to make every 5 s.
    time.sleep(6 if has_a_new_disk else 8)
    if knows_new_hosts:
        for host in (0, 1, 2):
            shutil.copy(cluster.file, cluster.directory / f"etc-{host}")

    # Host 0 has its own disk, host 1 its backup, and host 2 an empty one or its backup.
    cluster.kill(1, 2)
    cluster.empty(1, 2)
    for host in backed_up:
        shutil.move(f"{old_disk}-{host}", cluster.data(host))
    returned.terminal = cluster.address(terminal)  # t1 has had no headset, and so still has the first version.
    returned.stream(50)
    # Without the pause it is a race: the new hosts dial their neighbours every 5 s, and so bring the new version.
    paused = () if pause_s == 0 else (3, 4, 5)
    cluster.freeze(*paused)
    cluster.start(0, 1, 2)
    returned.come_back()
    if pause_s is not None:
        time.sleep(pause_s)
        cluster.thaw(*paused)
    return load


def check(**how):
    load = revive_the_former_crew(**how)
    cluster, (stayed, returned) = load.cluster, load.clients
    time.sleep(5)
    stayed.stream(50)
    stayed.come_back()
    time.sleep(5)
    say("served:", stayed.is_served(3), returned.is_served(3), "by", stayed.source, returned.source, "|", stayed, "|", returned)
    say(cluster.attempt("session", "show", load.session, "--handovers", 0).output)
    outputs = [bytes.fromhex(event[-1]) for client in load.clients for event in client.record.of("output")]
    forked = conflicts((model.parse(output).turn, output) for output in outputs)
    reused = conflicts((number, body) for *_, number, _, _, body in load.service.record.of("request"))
    demand(not forked, f"hosts {stayed.source} and {returned.source} both serve: {forked} turns have two values, {reused} effects two bodies")
    applied = load.service.applied(load.session)
    time.sleep(10)
    demand(load.service.applied(load.session) > applied, f"no effect was applied in 10 s; {load.service.stale_calls} calls were rejected as stale")


@case("R29", seconds=55)
def hosts_were_added():
    check(pause_s=3)


@case("R29", seconds=55)
def position():
    check(pause_s=0, keeps_position=True, stays=True)


@case("R29", seconds=55)
def control():
    check(pause_s=3, knows_new_hosts=True)


@case("R29", seconds=55)
def real_crew_has_no_fault():
    check(pause_s=0)


@case("R29", seconds=35)
def no_disk_is_new():
    returned = revive_the_former_crew(pause_s=0, has_a_new_disk=False).clients[1]
    need(returned.is_served(40), "neither crew serves")
    demand(returned.source > 2, "the former crew serves")


@case("R29", seconds=45)
def while_the_added_hosts_are_silent():
    returned = revive_the_former_crew(pause_s=None).clients[1]
    demand(not returned.is_served(40), "the former crew serves")


@case("R29", seconds=55)
def while_they_are_silent_and_the_terminal_has_heard_of_them():
    load = revive_the_former_crew(pause_s=None, terminal="t0")
    cluster, returned = load.cluster, load.clients[1]
    demand(not returned.is_served(20), "the former crew serves")
    cluster.thaw(3, 4, 5)
    demand(returned.is_served(40) and returned.source > 2, f"the real crew does not serve: {returned}")


@case("R29", seconds=60)
def once_they_answer():
    load = revive_the_former_crew(pause_s=None)
    returned = load.clients[1]
    returned.is_served(40)
    load.cluster.thaw(3, 4, 5)
    has_stopped = lambda: not (returned.is_served(5) and returned.source < 3)
    demand(wait(has_stopped, 60), "the former crew goes on serving")

"""A session must not run twice, whatever happens to hosts that it has left.

Its crew, hosts 3 to 5, suffers no fault. Its former crew does, one host at a time and seconds apart: host 2 gets an
empty disk, host 1 an old one, and host 0 comes back with its own. Then a client returns that has been away since before
the old disk was copied, and so can confirm the former crew's log.
"""

import shutil
import time

import model
from harness import FormerCrew, case, demand, need, say


def revive_the_former_crew(load, empties_a_disk):
    cluster, old_disk = load.cluster, load.cluster.directory / "old-disk"
    load.send_away(load.clients[1])
    time.sleep(1)
    cluster.freeze(1)
    shutil.copytree(cluster.data(1), old_disk)
    cluster.thaw(1)
    load.move_on()

    cluster.restart(2, emptied=empties_a_disk)
    time.sleep(4)
    cluster.kill(1)
    cluster.empty(1)
    old_disk.rename(cluster.data(1))
    cluster.start(1)
    time.sleep(4)
    cluster.start(0)
    time.sleep(6)
    load.clients[0].must_be_served()
    need(load.source in (3, 4, 5), f"host {load.source} is the source")


def count_conflicts(pairs):
    """How many keys have more than one value."""
    values = {}
    for key, value in pairs:
        values.setdefault(key, set()).add(value)
    return sum(len(each) > 1 for each in values.values())


def check(keeps_position, empties_a_disk=True):
    load = FormerCrew(keeps_position=keeps_position)
    cluster, (stayed, returned) = load.cluster, load.clients
    revive_the_former_crew(load, empties_a_disk)
    returned.stream(50)
    returned.come_back()
    time.sleep(8)
    say("served:", stayed.is_served(3), returned.is_served(3), "refusals:", returned.refusals())

    outputs = [bytes.fromhex(event[-1]) for client in load.clients for event in client.record.of("output")]
    forked = count_conflicts((model.parse(output).turn, output) for output in outputs)
    reused = count_conflicts((number, body) for *_, number, _, _, body in load.service.record.of("request"))
    demand(
        not forked,
        f"hosts {stayed.source} and {returned.source} both serve the session: {forked} turns have two values, "
        f"and {reused} effects two bodies",
    )

    if returned.refusal:
        say("emptying the former crew's disks, as docs/operating.md advises")
        returned.leave()
        cluster.restart(0, 1, 2, emptied=True)
    applied = load.service.applied(load.session)
    time.sleep(20)
    demand(
        load.service.applied(load.session) > applied,
        f"no effect was applied in 20 s: the service is at term {load.service.accounts[load.session].term}, "
        f"and the session at {cluster.show(load.session).get('term')}",
    )


@case("R1", seconds=40)
def without_position():
    check(keeps_position=False)


@case("R1", seconds=65)
def position():
    check(keeps_position=True)


@case("R1", seconds=60)
def control():
    check(keeps_position=False, empties_a_disk=False)

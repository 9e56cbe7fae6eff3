"""A session that has lost nothing must not end its clients as `lost`.

Host 0 is down while the session moves on. The two hosts with which it last shared a crew get new disks, one at a time,
when neither holds the session any more. Host 0 comes back with its own. Then the real crew freezes for 3 s.
"""

import time

from harness import FormerCrew, case, demand, need


def check(empties_disks):
    load = FormerCrew()
    cluster = load.cluster
    load.move_on()
    for host in (1, 2):
        cluster.restart(host, emptied=empties_disks)
        time.sleep(4)
    cluster.start(0)
    time.sleep(6)
    load.clients[0].must_be_served()
    need(load.source in (3, 4, 5), f"host {load.source} is the source")

    cluster.freeze(3, 4, 5)
    time.sleep(3)
    cluster.thaw(3, 4, 5)
    time.sleep(5)
    endings = [client.ending for client in load.clients if client.ending]
    load.join(50).must_be_served()
    demand(not endings, f"clients were refused for good, {endings}, although the session serves a new one")


@case("R11", seconds=35)
def after_two_new_disks():
    check(empties_disks=True)


@case("R11", seconds=35)
def control():
    check(empties_disks=False)

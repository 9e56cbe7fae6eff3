"""A former crew must not serve on the word of hosts whose logs were deleted, although their directories' marks were not.

The session moves from hosts 0 to 2 to hosts 3 to 5. Those lose their segments, and old disks bring the former crew back.
"""

import shutil
import time

from harness import FormerCrew, case, demand


def check(delete):
    load = FormerCrew(keeps_position=False)
    cluster, (stayed, returned) = load.cluster, load.clients
    cluster.start(3, 4, 5)
    cluster.operate("status")
    cluster.kill(3, 4, 5)
    load.send_all_away()
    for host in (1, 2):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), cluster.directory / f"old-{host}")
        cluster.thaw(host)
    cluster.kill(0)
    stayed.stream(50)
    stayed.come_back()
    load.move_on()
    stayed.must_be_served()
    load.send_away(stayed)
    time.sleep(6)
    cluster.kill(1, 2, 3, 4, 5)
    cluster.empty(1, 2)
    for host in (1, 2):
        (cluster.directory / f"old-{host}").rename(cluster.data(host))
    for host in (3, 4, 5):
        delete(cluster.data(host))
    cluster.start(*cluster.hosts)
    returned.come_back()
    demand(not returned.is_served(25), "the former crew serves")


@case("R56", seconds=45)
def without_its_segments():
    check(lambda data: [path.unlink() for path in (data / "log").glob("*.log")])


@case("R56", seconds=60)
def control():
    check(shutil.rmtree)

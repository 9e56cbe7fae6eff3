"""The hosts go back to one backup twice, and each time an operator accepts the loss without the service.

The stations had noted every lost effect, so a later power cut that harms no disk must need nobody.
"""

import shutil
import time

from accepted_loss_repeats_an_effect import DATED, cut_the_power
from harness import Cluster, Service, apps, case, wait_for


def go_back(times):
    cluster = Cluster()
    service, data, backup = Service(cluster, keeps_position=True), cluster.directory / "data", cluster.directory / "backup"
    grants = f'clock = true\ntimers = true\nservice = "{service.url}"'
    session, client = cluster.serve("job", apps.from_text(DATED.replace("4000000000", "0"), grants))
    client.must_be_served()
    client.leave()
    cluster.freeze(*cluster.hosts)
    shutil.copytree(data, backup)
    cluster.thaw(*cluster.hosts)

    def order(number):
        visitor = cluster.client(session, number)
        visitor.must_be_served(b"!")
        wait_for(lambda: service.applied(session) == number, "the order")
        visitor.leave()

    for number in range(1, times + 1):
        order(number)
        cluster.kill(*cluster.hosts)
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        service.without_position[session] = 503
        cluster.start(*cluster.hosts)
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the stations to catch the old disks", every=0.2)
        time.sleep(3)
        cluster.operate("session", "resume", session, "--accept-loss", "--without-service")
        service.without_position.clear()
    order(times + 1)
    client.come_back()
    client.must_be_served()
    cut_the_power(cluster, session, client)


@case("R1430", seconds=35)
def twice():
    go_back(2)


@case("R1430", seconds=20)
def control():
    go_back(1)

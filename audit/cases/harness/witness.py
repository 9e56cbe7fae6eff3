"""A session of the audit's own app under a steady load, on hosts of both compilers."""

import time

from . import apps
from .cluster import Cluster, sky_of
from .outcomes import say, wait_for
from .service import Service

ENGINES = ("cranelift", "winch")
INPUTS_A_SECOND = 300


def mixed_cluster(hosts=3, sky=None, **rest):
    return Cluster(hosts, sky, engines=ENGINES, keys="file_pool_mib = 64", **rest)


class Witness:
    def __init__(self, cluster, clients=2, keeps_position=True):
        self.cluster, self.service, self.clients = cluster, Service(cluster, keeps_position), []
        self.session = cluster.create("turbine", apps.witness(self.service.url), "--args", "turbine")
        for _ in range(clients):
            self.join(INPUTS_A_SECOND / clients).must_be_served()
        cluster.wait_until_whole(self.session)

    def join(self, rate):
        client = self.cluster.client(self.session, len(self.clients))
        client.stream(rate)
        self.clients.append(client)
        return client

    @property
    def source(self):
        return self.clients[0].source

    @property
    def followers(self):
        return [host for host in sorted(self.cluster.members(self.session)) if host != self.source]

    def send_away(self, client):
        """It stops, has all its inputs acknowledged, and leaves."""
        client.stream(0)
        wait_for(lambda: client.acknowledged == client.offered, "the last inputs of a client that is leaving")
        time.sleep(1)
        client.leave()

    def send_all_away(self):
        """A recovery from the disks as they are then waits for no client in particular."""
        for client in self.clients:
            self.send_away(client)
        # A source logs a client as away after 2 s of silence.
        time.sleep(3)


class FormerCrew(Witness):
    """It begins on hosts 0, 1 and 2, which stay in range after `move_on` has taken it to hosts 3, 4 and 5."""

    def __init__(self, steppable_clocks=False, **rest):
        sets = [5000, 5100, 5200, 90000, 91000, 92000]
        cluster = mixed_cluster(6, sky_of([(-10, end) for end in sets]), start=False, steppable_clocks=steppable_clocks)
        cluster.start(0, 1, 2, "t0")
        super().__init__(cluster, **rest)

    def move_on(self):
        """Host 0 is killed, keeps its disk, and stays down."""
        cluster = self.cluster
        if 0 in cluster.processes:
            cluster.kill(0)
        cluster.start(3, 4, 5)
        time.sleep(2)
        for host in (1, 2):
            cluster.operate("host", "drain", host)
        has_moved = lambda: sorted(cluster.members(self.session)) == cluster.with_a_base(self.session) == [3, 4, 5]
        wait_for(has_moved, "hosts 3, 4 and 5 to be the crew", every=0.3)
        say("host 0 is down, and hosts 3, 4 and 5 are the crew")

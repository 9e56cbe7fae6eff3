"""Faults on the ways by which logs and bases travel: a site's forwarder, a member that relays, a host that passes stripes on.

Each is aimed by the traffic that the audit's own network counts, and notes whether it found its mark.
"""

import signal
import time

from deployment import Program
from faults import Faults
from forwarder import BULK, FIRST_HOST, LIVE, SITE_FORWARDER

LOOK_S, TIMEOUT_S = 0.1, 12
# A session's log is over 100 kB a second, and all else that hosts say to each other is far less.
FLOW_BYTES_PER_S = 60_000


class PathFaults(Faults):
    def __init__(self, ground, *rest):
        super().__init__(ground, *rest)
        self.site = ground.programs.get("forwarder")

    def watch(self, what, find):
        """`find` is given the (from, to, plane) that have just carried a flow. None if it found nothing in time."""
        deadline = min(time.time() + TIMEOUT_S, self.ground.began + self.ground.options.duration - 3)
        while time.time() < deadline:
            if found := find(self.forwarder.flows(LOOK_S, FLOW_BYTES_PER_S)):
                self.ground.faults.add("reached", what)
                return self.draw.choice(found)

    def strike(self, host):
        if self.draw.random() < 0.3:
            self.freeze(0.45, 1.5, hosts=[host], severity="single")
        else:
            self.restart("single", {host: self.draw.choice(["kept", "emptied", "rolled back"])})

    def await_crossing(self):
        """The host that has begun to send through the site, some time around its fence."""
        party = self.watch("far handover", lambda flows: [one for one, other, _ in flows if other == SITE_FORWARDER])
        time.sleep(self.draw.uniform(0, 0.5))
        return party and party - FIRST_HOST

    def lose_forwarder(self, is_frozen):
        self.await_crossing()
        self.note("single", "freeze the forwarder" if is_frozen else "kill the forwarder")
        self.site.process.send_signal(signal.SIGSTOP) if is_frozen else self.site.kill()
        self.lasting(0.3, 1.5)
        self.site.process.send_signal(signal.SIGCONT) if is_frozen else self.site.start()

    def mangle_copies(self, **rule):
        self.await_crossing()
        links = [(FIRST_HOST + host, SITE_FORWARDER) for host in self.everyone]
        self.disturb("single", f"{rule} at the forwarder", links + [link[::-1] for link in links], **rule)

    def strike_in_crossing(self, end):
        if (source := self.await_crossing()) is None:
            return
        takers = [other for one, other, _ in self.forwarder.flows(LOOK_S, 1) if one == SITE_FORWARDER]
        self.strike(source if end == "source" or not takers else self.draw.choice(takers) - FIRST_HOST)

    def strike_middle(self, what, plane):
        """A host that both takes and sends a flow, and is no source."""

        def find(flows):
            ends = [(one, other) for one, other, its in flows if its == plane and max(one, other) <= len(self.hosts)]
            middles = {other for _, other in ends} & {one for one, _ in ends}
            return sorted(middles - {FIRST_HOST + source for source in self.ground.sources})

        if party := self.watch(what, find):
            self.strike(party - FIRST_HOST)

    def strike_in_backlog(self):
        """Clients run up a backlog in an outage, and lose their source while it is being worked off."""
        self.freeze(3, 5, hosts=self.everyone)
        self.lasting(0.6, 1, 1.5)
        self.ground.faults.add("healed")
        self.restart("multiple", {self.source(): self.draw.choice(["kept", "emptied"])})

    def plans(self):
        return super().plans() | {
            "crossings": [
                lambda: self.lose_forwarder(False),
                lambda: self.lose_forwarder(True),
                lambda: self.mangle_copies(loss=0.3, repeat=0.5, jitter_s=0.1),
                lambda: self.mangle_copies(hold_s=1),
                lambda: self.strike_in_crossing("source"),
                lambda: self.strike_in_crossing("successor"),
            ],
            "relays": [lambda: self.strike_middle("relayed log", LIVE), lambda: self.strike_middle("striped base", BULK)],
            "backlogs": [self.strike_in_backlog],
        }


def start_forwarder(deployment, net, out):
    credential = deployment.directory / "farm.credential"
    deployment.run("keys", "forwarder", "farm", "--key", deployment.directory / "cluster.key", "--out", credential)
    command = [deployment.statite, "forwarder", credential, "--cluster", deployment.installed]
    return Program(command + ["--bind", f"127.{net}.0.{SITE_FORWARDER}"], out / "forwarder.log")

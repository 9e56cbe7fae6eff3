"""Faults on the ways by which logs and bases travel: a site's forwarder, a member that relays, a host that passes stripes on.

Each is aimed by the traffic that the audit's own network counts, and notes whether it found its mark.
"""

import re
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
        self.site, self.read_to = ground.programs.get("forwarder"), {}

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

    def await_stripes(self):
        """A donor, the hosts that pass its pieces on, and their receiver. The sky's thin links join different planes."""

        def find(flows):
            ends = {(one - FIRST_HOST, other - FIRST_HOST) for one, other, plane in flows if plane == BULK and other <= len(self.hosts)}
            senders, takers = {one for one, _ in ends}, {other for _, other in ends}
            donors = [host for host in sorted(senders) if sum(one == host for one, _ in ends) > 1]
            receivers = [host for host in sorted(takers) if sum(other == host for _, other in ends) > 1]
            return [(a, sorted(senders & takers - {a, b}), b) for a in donors for b in receivers if a != b and senders & takers - {a, b}]

        return self.watch("striped base", find)

    def strike_stripes(self, whom):
        if not (found := self.await_stripes()):
            return
        donor, relays, receiver = found
        if whom == "relays":
            self.restart("multiple", dict.fromkeys(relays, "kept"))
        elif whom == "ends":
            bad, other = self.draw.sample([donor, receiver], 2)
            self.restart("multiple", {bad: self.draw.choice(["kept", "emptied", "rolled back"]), other: "kept"})
        elif whom == "pieces":
            links = [(FIRST_HOST + one, FIRST_HOST + other) for one in self.everyone for other in self.everyone]
            rule = self.draw.choice([{"loss": 0.2, "repeat": 0.3, "jitter_s": 0.2}, {"hold_s": 2.5}, {"loss": 1}])
            self.disturb("multiple", f"{rule} for every base", links, only_bulk=True, **rule)
        else:
            self.strike({"donor": donor, "receiver": receiver}[whom])

    def await_pause(self):
        """A host whose log says that it has paused a copy, and not yet started it again."""

        def has_paused(host):
            log = (self.ground.out / f"host-{host}.log").read_text(errors="replace")
            notices = re.findall(r"(Paused|Retired|Sealed) session=(\w+)(.*)", log[self.read_to.get(host, 0) :])
            return any({session: "(true)" in detail for _, session, detail in notices}.values())

        return self.watch("paused copy", lambda _: [host for host in self.everyone if has_paused(host)])

    def strike_in_pause(self, whom):
        """One disk at most goes bad each time. Use `--await-repair`, or two such may lose a session."""
        if (paused := self.await_pause()) is None:
            return
        source, disk = self.source(), self.draw.choice(["kept", "emptied", "rolled back", "corrupted"])
        victims = {
            "paused": {paused: disk},
            "source": {source: disk},
            "both": {paused: "kept", source: disk},
            "others": {host: "kept" for host in self.everyone if host != paused} | {self.neighbour(paused, 1): disk},
            "all": dict.fromkeys(self.everyone, "kept") | {source: disk},
        }[whom]
        self.restart("single" if len(victims) == 1 else "multiple", victims)
        self.read_to |= {host: len((self.ground.out / f"host-{host}.log").read_text(errors="replace")) for host in victims}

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
            "stripes": [lambda whom=whom: self.strike_stripes(whom) for whom in ("donor", "receiver", "relays", "ends", "pieces")],
            "pauses": [lambda whom=whom: self.strike_in_pause(whom) for whom in ("paused", "source", "both", "others", "all")],
            "backlogs": [self.strike_in_backlog],
        }


def start_forwarder(deployment, net, out):
    credential = deployment.directory / "farm.credential"
    deployment.run("keys", "forwarder", "farm", "--key", deployment.directory / "cluster.key", "--out", credential)
    command = [deployment.statite, "forwarder", credential, "--cluster", deployment.installed]
    return Program(command + ["--bind", f"127.{net}.0.{SITE_FORWARDER}"], out / "forwarder.log")

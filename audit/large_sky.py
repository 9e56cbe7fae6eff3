#!/usr/bin/env python3
"""Commands in a sky so large that they do not ask every host, while crews fail and stations forget.

Sessions are parked between visits, and so drift away from their sites. No host's disk is harmed. Exits as audit.py does.
"""

import json
import shutil
import sys
import time
from dataclasses import dataclass
from typing import Any

from trial import GIVE_UP_S, Cluster, Trial, apps, machine, wait

PLANES, SATELLITES, DEAD, SESSIONS, SERVED_WITHIN_S = 8, 12, 3, 4, 5
SITES = ["north", "south"]
SKY = f"""[sky]
speedup = 20
sites = {json.dumps(SITES)}
places = [{{ name = "north", latitude = 45, longitude = 0 }}, {{ name = "south", latitude = -40, longitude = 140 }}]
shells = [{{ planes = {PLANES}, sats = {SATELLITES}, altitude_km = 1900, inclination = 53, min_elevation = 10 }}]
"""


@dataclass
class Session:
    id: str
    site: str
    visits: int = 0


class LargeSky(Trial):
    def command(self, *words: object) -> Any:
        began, result = time.time(), self.cluster.attempt(*words, "--json")
        self.record.add("command", list(map(str, words)), began, *result)
        return result

    def create(self, name: str) -> Session | None:
        site = self.draw.choice(SITES)
        created = self.command("session", "create", name, "--app", self.app, "--site", site)
        return None if created.status else Session(json.loads(created.output)["id"], site)

    def visit(self, name: str) -> None:
        """A new client, whose token was asked for by name, must find every earlier visitor's note."""
        session = self.sessions[name]
        terminal = self.draw.choice(["t0", f"{session.site}/1", f"{session.site}/2"])
        client, began = self.cluster.client(name, session.visits, terminal=terminal), time.time()
        answer = client.answer_to(GIVE_UP_S, apps.note(name))
        client.leave()
        session.visits += 1
        self.record.add("visit", name, client.record.events)
        if not answer or apps.note_count(answer) != session.visits:
            self.note("wrong", f"visitor {session.visits} of {name} got {answer}: {client}; {self.cluster.show(name)}")
        elif time.time() - began > SERVED_WITHIN_S:
            self.note("late", f"{name} was served after {time.time() - began:.1f} s")

    def replace_one(self) -> None:
        name = self.draw.choice(list(self.sessions))
        if self.command("session", "close", name, "--save", machine.new_directory("last")).status:
            return self.note("wrong", f"{name} cannot be closed, although all is up")
        self.open(name)

    def open(self, name: str) -> None:
        if not (session := wait(lambda: self.create(name), GIVE_UP_S, 1)):
            return self.note("wrong", f"{name} cannot be created, although all is up")
        self.sessions[name] = session
        self.visit(name)

    def ask(self, name: str) -> None:
        """Each command may fail. None may succeed as if a session did not exist."""
        saves = machine.new_directory("saves")
        for kind in self.draw.sample(["list", "create", "save", "close"], 4):
            if kind == "create":
                if self.create(name):
                    self.note("wrong", f"a second session is called {name}")
                continue
            flags = {"list": [], "save": ["--all", "--out", saves], "close": ["--all", "--dry-run"]}[kind]
            result = self.command("session", kind, *flags)
            self.verdict["reached"][f"{kind} that {'failed' if result.status else 'succeeded'}"] += 1
            missed = [each for each, session in self.sessions.items() if session.id not in result.output]
            if missed and not result.status:
                self.note("wrong", f"`session {kind}` succeeded without {missed}")
        shutil.rmtree(saves)

    def strike_stations(self, site: str, fates: list[str]) -> None:
        stations, names = self.cluster.stations, [f"{site}/1", f"{site}/2"]
        struck = {name: fate for name, fate in zip(names, fates, strict=True) if fate != "up"}
        stations.kill(*struck)
        for name, fate in struck.items():
            if fate in ("old", "empty"):
                shutil.rmtree(stations.data(name))
            if fate == "old":
                shutil.copytree(stations.file(name, "backup"), stations.data(name))
            if fate != "dead":
                stations.start(name)

    def suffer_at_random(self) -> None:
        fates = self.draw.choices(["up", "dead", "restarted", "old", "empty", "empty"], k=2)
        # A silent crew that every station has forgotten is a known limit.
        self.suffer(self.draw.choice([0, 5, 30]), self.draw.randint(0, 1 if {*fates} <= {"old", "empty"} else 3), fates)

    def suffer(self, drift_s: int, members: int, fates: list[str]) -> None:
        cluster, name = self.cluster, self.draw.choice(list(self.sessions))
        time.sleep(drift_s)
        crew = sorted(set(cluster.members(name)) - self.dead)
        self.verdict["reached"][f"a session that was {cluster.state(name)}"] += 1
        struck = self.draw.sample(crew, min(members, len(crew)))
        is_frozen = self.draw.random() < 0.5
        self.note("faults", f"{name}: {struck} of {crew} {'frozen' if is_frozen else 'killed'}, stations {fates}")
        (cluster.freeze if is_frozen else cluster.kill)(*struck)
        self.strike_stations(self.sessions[name].site, fates)
        time.sleep(self.draw.choice([0, 2, 6]))
        self.ask(name)
        (cluster.thaw if is_frozen else cluster.start)(*struck)
        cluster.stations.start(*set(cluster.stations.names) - set(cluster.stations.processes))
        for each in self.sessions:
            if not self.verdict["wrong"]:
                self.visit(each)

    def go(self, seconds: float) -> None:
        keys = 'protocol.park_after = "1s"\nkeep_unused_bundles = "1s"\nfile_pool_mib = 8'
        self.cluster, self.app = Cluster(PLANES * SATELLITES, SKY, keys=keys, start=False), apps.notes()
        self.dead = set(self.draw.sample(self.cluster.hosts, DEAD))
        self.sessions: dict[str, Session] = {}
        self.cluster.start(*set(self.cluster.hosts) - self.dead, "t0")
        self.open("job-0")
        self.cluster.stations.back_up()
        for number in range(1, SESSIONS):
            self.open(f"job-{number}")
        until = time.time() + seconds
        self.suffer(70, 3, ["empty", "dead"])
        while time.time() < until and not self.verdict["wrong"]:
            self.draw.choice([self.suffer_at_random, self.suffer_at_random, self.replace_one])()


if __name__ == "__main__":
    sys.exit(LargeSky.main(__doc__))

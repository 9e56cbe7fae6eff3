"""A cluster under load goes from protocol version 6 to 7 and back, one process at a time, and is then raised for good.

Version 7 changes a message and a stored record, and only a binary that `cargo test` has built has it. That binary plays build 7
if `STATITE_TEST_BUILD` is 7, and otherwise fails to decode what is new. `STATITE_6` names another binary for build 6.
"""

import itertools
import json
import os
import signal
import subprocess

from harness import Cluster, apps, case, demand, machine, need, say, wait, wait_for

BUILD_7 = {"STATITE_TEST_BUILD": "7"}


class Upgrade:
    """Two sessions, each with a busy client at both stations and at a terminal. The terminal stays at build 6."""

    def __init__(self) -> None:
        self.binaries = {6: os.environ.get("STATITE_6") or machine.statite(), 7: machine.statite()}
        need("6 to 7" in self.operate(7, "--version").stdout, "this binary lacks version 7; use one that `cargo test` has built")
        self.cluster = cluster = Cluster(5)
        self.stations = cluster.stations.names
        self.processes = [*cluster.hosts, *self.stations]
        self.clients = {}
        for name in ("first", "second"):
            cluster.create(name, apps.notes())
            places = enumerate([*self.stations, "t0"])
            self.clients[name] = [cluster.client(name, number, terminal=place) for number, place in places]
            for client in self.clients[name]:
                client.stream(20, apps.note(name))
        self.settle()

    def operate(self, build: int, *words: object) -> subprocess.CompletedProcess[str]:
        environment = os.environ | (BUILD_7 if build == 7 else {})
        command = [self.binaries[build], *map(str, words)]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def command(self, *words: object, build: int = 7) -> tuple[int, str]:
        done = self.operate(build, *words, "--cluster", self.cluster.file)
        return done.returncode, " ".join((done.stdout + done.stderr).replace("│", "").split())

    def status(self) -> dict:
        return json.loads(self.operate(7, "status", "--json", "--cluster", self.cluster.file).stdout or "{}")

    def settle(self) -> None:
        """What an operator waits for before the next process."""

        def is_whole() -> bool:
            status = self.status()
            shown = [self.operate(7, "session", "show", name, "--json", "--cluster", self.cluster.file) for name in self.clients]
            crews = [json.loads(each.stdout or "{}").get("holders", []) for each in shown]
            based = [[each for each in crew if each["role"] != "recovered" and each["base"] is not None] for crew in crews]
            return all(len(each) >= 3 for each in based) and [row["state"] for row in status.get("stations", [])] == ["up", "up"]

        wait_for(is_whole, "whole crews and stations", every=0.1)
        for client in itertools.chain(*self.clients.values()):
            demand(client.is_served(10), f"a client is not served: {client}")

    def stop(self, name: int | str) -> None:
        process = (self.cluster.stations if name in self.stations else self.cluster).processes.pop(name)
        process.send_signal(signal.SIGTERM)
        process.wait()

    def start(self, name: int | str, build: int, may_refuse: bool = False) -> None:
        self.cluster.environment = self.cluster.stations.environment = BUILD_7 if build == 7 else {}
        os.environ["STATITE"] = self.binaries[build]
        if name in self.stations:
            self.cluster.stations.start(name)
        else:
            self.cluster.start(name, may_refuse=may_refuse)
        os.environ["STATITE"] = self.binaries[7]

    def roll(self, build: int, names: list[int | str]) -> None:
        for name in names:
            self.stop(name)
            self.start(name, build)
            self.settle()
        say(f"{names} run build {build}")

    def kill_source(self, build_of: dict[int, int]) -> None:
        source = self.clients["first"][0].source
        self.cluster.kill(source)
        demand(self.clients["first"][0].is_served(10), "the session is not served after its source was killed")
        self.start(source, build_of.get(source, 6))
        self.settle()

    def raise_version(self, *flags: str) -> None:
        status, text = self.command("cluster", "raise", 7, *flags)
        demand(status == 0, f"the version was not raised: {text}")
        demand(wait(lambda: self.status().get("at_earlier_protocol") == [], 15, 0.2), f"sessions stay behind: {self.status()}")

    def demand_nothing_lost(self) -> None:
        """Each answer has the number of notes so far, so together they count every input once."""
        for name, clients in self.clients.items():
            for client in clients:
                client.stream(0)
            is_done = lambda: all(each.offered == each.acknowledged == each.output_count for each in clients)
            demand(wait(is_done, 15), f"inputs of {name} are unanswered: {list(map(str, clients))}")
            demand(not any(each.refusals() for each in clients), f"clients of {name} were refused: {list(map(str, clients))}")
            counts = sorted(apps.note_count(answer) for each in clients for answer in each.outputs())
            demand(counts == list(range(1, len(counts) + 1)), f"{name} lost or repeated some of its {len(counts)} inputs")
            say(f"{name} has all of its {len(counts)} inputs")
        for host in self.cluster.hosts:
            malformed = self.cluster.metric(host, "statite_messages_malformed")
            demand(malformed == 0, f"host {host} could not read {malformed} messages")


@case("upgrades", seconds=60, cores=1)
def there_and_back_and_then_for_good() -> None:
    upgrade = Upgrade()
    first, rest = [0, "farm/1", 2], [1, 3, "farm/2", 4]
    upgrade.roll(7, first)
    upgrade.kill_source({0: 7, 2: 7})
    status, text = upgrade.command("cluster", "raise", 7)
    demand(status != 0 and "station farm/2, which runs" in text, f"an outdated station does not stop the raise: {text}")
    rows = upgrade.status()
    spoken = [row["protocol"] for row in rows["hosts"] + rows["stations"]]
    demand(spoken == ["6 to 7", "6", "6 to 7", "6", "6", "6 to 7", "6"], f"status has these versions: {spoken}")

    upgrade.roll(7, rest)
    upgrade.roll(6, upgrade.processes)
    upgrade.roll(7, upgrade.processes)
    upgrade.raise_version()
    upgrade.kill_source(dict.fromkeys(upgrade.cluster.hosts, 7))

    # Every disk has records of version 7 by now, and each crew must be rebuilt from those.
    member = upgrade.clients["first"][0].source
    upgrade.stop(member)
    upgrade.start(member, 6, may_refuse=True)
    told = upgrade.cluster.log(member)[-600:]
    demand(not upgrade.cluster.is_running(member) and "raised to protocol" in told, f"build 6 is not told why: {told}")
    upgrade.start(member, 7)
    upgrade.settle()
    upgrade.demand_nothing_lost()


@case("upgrades", seconds=30, cores=1)
def a_host_that_was_silent() -> None:
    upgrade = Upgrade()
    cluster, absent = upgrade.cluster, upgrade.clients["first"][0].source
    upgrade.roll(7, [name for name in upgrade.processes if name != absent])
    cluster.operate("session", "move", "first", "--to", absent)
    cluster.kill(absent)
    status, text = upgrade.command("cluster", "raise", 7)
    demand(status != 0 and "--without-silent" in text and f"{absent}." in text, f"the silent host is not named: {text}")
    upgrade.raise_version("--without-silent")

    upgrade.start(absent, 6)
    is_told = lambda: "the cluster has been raised to protocol version 7" in cluster.log(absent)
    demand(wait(is_told, 10), f"the outdated host is not told why: {cluster.log(absent)[-600:]}")
    demand(upgrade.status()["hosts"][absent]["state"] == "outdated", f"status has {upgrade.status()['hosts'][absent]}")
    status, text = upgrade.command("session", "list", build=6)
    demand(status != 0 and "raised to protocol version 7" in text, f"an outdated command is not told why: {text}")

    cluster.kill(absent)
    upgrade.start(absent, 7)
    upgrade.settle()
    status, text = upgrade.command("session", "move", "first", "--to", absent)
    demand(status == 0, f"the upgraded host does not join: {text}")
    upgrade.demand_nothing_lost()

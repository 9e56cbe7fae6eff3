"""A cluster under load goes to the protocol's next version and back, one process at a time, and is then raised for good.

Build 6 is the last release, which `.ci/run released` compiles, and build 7 is this one. Version 8 changes a message and a stored
record, and only a binary that `cargo test` has built has it. That binary plays build 8 if `STATITE_TEST_BUILD` is 8.
"""

import itertools
import json
import os
import signal
import subprocess

from harness import Cluster, apps, case, demand, machine, need, say, wait, wait_for
from harness.builds import PROJECT

BUILD_8 = {"STATITE_TEST_BUILD": "8"}
RELEASED = os.environ.get("STATITE_RELEASED") or str(PROJECT / "target/released/statite")
SPOKEN = {6: "6", 7: "6 to 7", 8: "6 to 8"}


class Upgrade:
    """Two sessions, each with a busy client at both stations and at a terminal. The terminal stays at the old build."""

    def __init__(self, old: int = 7) -> None:
        self.old, self.new = old, old + 1
        self.binaries = {6: RELEASED, 7: machine.statite(), 8: machine.statite()}
        need(os.path.exists(self.binaries[old]), f"there is no {self.binaries[old]}; run `.ci/run released`")
        need(SPOKEN[self.new] in self.operate(self.new, "--version").stdout, "use a binary that `cargo test` has built")
        os.environ["STATITE"] = self.binaries[old]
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
        os.environ["STATITE"] = self.binaries[self.new]
        self.settle()

    def operate(self, build: int, *words: object) -> subprocess.CompletedProcess[str]:
        environment = os.environ | (BUILD_8 if build == 8 else {})
        command = [self.binaries[build], *map(str, words)]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def command(self, *words: object, build: int | None = None) -> tuple[int, str]:
        done = self.operate(build or self.new, *words, "--cluster", self.cluster.file)
        return done.returncode, " ".join((done.stdout + done.stderr).replace("│", "").split())

    def status(self) -> dict:
        return json.loads(self.operate(self.new, "status", "--json", "--cluster", self.cluster.file).stdout or "{}")

    def settle(self) -> None:
        """What an operator waits for before the next process."""

        def is_whole() -> bool:
            status = self.status()
            flags = ["--json", "--cluster", self.cluster.file]
            shown = [self.operate(self.new, "session", "show", name, *flags) for name in self.clients]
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
        self.cluster.environment = self.cluster.stations.environment = BUILD_8 if build == 8 else {}
        os.environ["STATITE"] = self.binaries[build]
        if name in self.stations:
            self.cluster.stations.start(name)
        else:
            self.cluster.start(name, may_refuse=may_refuse)
        os.environ["STATITE"] = self.binaries[self.new]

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
        self.start(source, build_of.get(source, self.old))
        self.settle()

    def raise_version(self, *flags: str) -> None:
        status, text = self.command("cluster", "raise", self.new, *flags)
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


def go_there_and_back(old: int) -> None:
    upgrade, new = Upgrade(old), old + 1
    first, rest = [0, "farm/1", 2], [1, 3, "farm/2", 4]
    upgrade.roll(new, first)
    upgrade.kill_source({0: new, 2: new})
    status, text = upgrade.command("cluster", "raise", new)
    demand(status != 0 and "station farm/2, which runs" in text, f"an outdated station does not stop the raise: {text}")
    rows = upgrade.status()
    spoken = [row["protocol"] for row in rows["hosts"] + rows["stations"]]
    demand(spoken == [SPOKEN[each] for each in (new, old, new, old, old, new, old)], f"status has these versions: {spoken}")

    upgrade.roll(new, rest)
    upgrade.roll(old, upgrade.processes)
    upgrade.roll(new, upgrade.processes)
    upgrade.raise_version()
    upgrade.kill_source(dict.fromkeys(upgrade.cluster.hosts, new))

    # Every disk has records of the new version by now, and each crew must be rebuilt from those.
    member = upgrade.clients["first"][0].source
    upgrade.stop(member)
    upgrade.start(member, old, may_refuse=True)
    told = upgrade.cluster.log(member)[-600:]
    demand(not upgrade.cluster.is_running(member) and "raised to protocol" in told, f"build {old} is not told why: {told}")
    upgrade.start(member, new)
    upgrade.settle()
    upgrade.demand_nothing_lost()


def leave_a_host_behind(old: int) -> None:
    upgrade, new = Upgrade(old), old + 1
    cluster, absent = upgrade.cluster, upgrade.clients["first"][0].source
    upgrade.roll(new, [name for name in upgrade.processes if name != absent])
    cluster.operate("session", "move", "first", "--to", absent)
    cluster.kill(absent)
    status, text = upgrade.command("cluster", "raise", new)
    demand(status != 0 and "--without-silent" in text and f"{absent}." in text, f"the silent host is not named: {text}")
    upgrade.raise_version("--without-silent")

    upgrade.start(absent, old)
    is_told = lambda: f"the cluster has been raised to protocol version {new}" in cluster.log(absent)
    demand(wait(is_told, 10), f"the outdated host is not told why: {cluster.log(absent)[-600:]}")
    demand(upgrade.status()["hosts"][absent]["state"] == "outdated", f"status has {upgrade.status()['hosts'][absent]}")
    status, text = upgrade.command("session", "list", build=old)
    demand(status != 0 and f"raised to protocol version {new}" in text, f"an outdated command is not told why: {text}")

    cluster.kill(absent)
    upgrade.start(absent, new)
    upgrade.settle()
    status, text = upgrade.command("session", "move", "first", "--to", absent)
    demand(status == 0, f"the upgraded host does not join: {text}")
    upgrade.demand_nothing_lost()


@case("upgrades", seconds=60, cores=1)
def there_and_back_and_then_for_good() -> None:
    go_there_and_back(7)


@case("upgrades", seconds=30, cores=1)
def a_host_that_was_silent() -> None:
    leave_a_host_behind(7)


@case("upgrades", seconds=60, cores=1)
def there_and_back_from_the_last_release() -> None:
    go_there_and_back(6)


@case("upgrades", seconds=30, cores=1)
def a_silent_host_of_the_last_release() -> None:
    leave_a_host_behind(6)


@case("upgrades", seconds=20)
def a_save_of_the_last_release() -> None:
    need(os.path.exists(RELEASED), f"there is no {RELEASED}; run `.ci/run released`")
    own, os.environ["STATITE"] = machine.statite(), RELEASED
    earlier = Cluster()
    _, client = earlier.serve("job", apps.notes())
    for number in range(20):
        count = apps.note_count(client.must_be_answered(apps.note(f"note {number}")))
    earlier.operate("session", "close", "job", "--save", earlier.directory / "save")

    os.environ["STATITE"] = own
    cluster = Cluster()
    cluster.operate("session", "restore", "job", "--from", earlier.directory / "save", "--original-will-never-run")
    kept = apps.note_count(cluster.client("job").must_be_answered(apps.note("next"))) - 1
    demand(kept == count, f"the restored session has {kept} of {count} notes")


@case("upgrades", seconds=40, cores=1)
def a_raised_save_waits_for_an_upgrade() -> None:
    upgrade = Upgrade(6)
    save = upgrade.cluster.directory / "save"
    upgrade.roll(7, upgrade.processes)
    upgrade.raise_version()
    upgrade.cluster.operate("session", "save", "first", "--out", save)

    os.environ["STATITE"] = RELEASED
    earlier, words = Cluster(), ["session", "restore", "first", "--from", save, "--original-will-never-run"]
    told = earlier.attempt(*words, "--accept-divergence")
    demand(told.status == 2 and "version 7" in told.text, f"the last release does not refuse it: {told.text}")
    os.environ["STATITE"] = upgrade.binaries[7]
    told = earlier.attempt(*words)
    demand(told.status == 2 and "cluster raise 7" in told.text, f"a cluster at version 6 does not refuse it: {told.text}")

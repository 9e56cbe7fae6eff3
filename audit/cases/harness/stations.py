"""A cluster's ground stations. They are named as in commands, such as "farm/1"."""

import json
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import TYPE_CHECKING

from forwarder import FIRST_STATION

from . import changes, machine
from .outcomes import demand, need, wait, wait_for

if TYPE_CHECKING:
    from .cluster import Cluster

FIRST_PORT = 7400


class Stations:
    """They start with the cluster's first process. Their processes and data are kept apart from the hosts', so a fault
    reaches a station only if a case aims it there. Each has a cluster file of its own."""

    def __init__(self, cluster: "Cluster") -> None:
        self.cluster = cluster
        self.names: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.crashes: list[tuple[str, int]] = []
        # More words for a station's command, and more for every station's environment.
        self.flags: dict[str, list[str]] = {}
        self.environment: dict[str, str] = {}
        self.install(*tomllib.loads(cluster.file.read_text())["book"].get("stations", []))
        self.founders = list(self.names)

    def install(self, *names: str) -> None:
        for name in names:
            shutil.copy(self.cluster.file, self.file(name, "toml"))
        self.names += names

    def join_network(self) -> None:
        """Before they start: makes each a party of the cluster's network, so that faults can be aimed at its links."""
        for party, name in enumerate(self.names, FIRST_STATION):
            self.flags[name] = ["--bind", f"127.{self.cluster.net}.0.{party}"]

    def add(self, *names: str, is_confirmed: bool = True) -> None:
        """These must be the stations that the cluster lacks. A bare majority cannot confirm a cluster's first."""
        self.cluster.attempt("cluster", "add-stations", "--wait", "0s")
        self.install(*names)
        self.start(*names)
        if is_confirmed:
            self.cluster.operate("cluster", "add-stations")
        else:
            changes.without_a_majority(self.cluster, "cluster", "add-stations")

    def revoke(self, name: str) -> None:
        """Whether or not it answers, or another has its records."""
        self.cluster.operate("cluster", "revoke", "station", name, "--will-never-run", "--discard-records")

    def file(self, name: str, extension: str) -> Path:
        return self.cluster.directory / f"station-{name.replace('/', '-')}.{extension}"

    def data(self, name: str) -> Path:
        return self.file(name, "data")

    def address(self, name: str) -> tuple[str, int]:
        """Where its headsets connect."""
        return self.cluster.ground_ip, FIRST_PORT + self.names.index(name)

    def init(self, name: str, *flags: str) -> None:
        words: list[str | Path] = [self.file(name, "credential"), "--cluster", self.file(name, "toml"), *self.flags.get(name, ())]
        # Earlier builds lack the option. Any other failure shows when the station starts.
        subprocess.run([machine.statite(), "station", *words, "--init", *flags], capture_output=True, check=False)

    def start(self, *names: str) -> None:
        """A directory that has been deleted stands for a new disk. One that is there and empty stands for a mount point."""
        for name in names:
            has_run = self.file(name, "log").exists()
            if not self.data(name).exists() and (has_run or name in self.founders):
                self.init(name, *["--new-site"] * (not has_run))
            words = [self.file(name, "credential"), "--cluster", self.file(name, "toml"), *self.flags.get(name, ())]
            command = [machine.statite(), "station", *words, "--listen", "{}:{}".format(*self.address(name))]
            self.processes[name] = machine.spawn(command, self.file(name, "log"), self.environment)
        for name in names:
            self.wait_until_listening(name)

    def wait_until_listening(self, name: str) -> None:
        wait_for(lambda: not self.is_running(name) or machine.is_listening(self.address(name)), f"{name} to start")
        need(self.is_running(name), f"{name} did not start: {self.log(name)[-300:]}")

    def is_running(self, name: str) -> bool:
        return self.processes[name].poll() is None

    def crashed(self) -> list[tuple[str, int]]:
        return [*self.crashes, *machine.crashed(self.processes).items()]

    def kill(self, *names: str) -> None:
        self.crashes = self.crashed()
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def restart(self, name: str, *, emptied: bool = False) -> None:
        self.kill(name)
        if emptied:
            shutil.rmtree(self.data(name))
        self.start(name)

    def back_up(self) -> None:
        self.signal(signal.SIGSTOP, *self.names)
        for name in self.names:
            shutil.copytree(self.data(name), self.file(name, "backup"))
        self.signal(signal.SIGCONT, *self.names)

    def forget(self) -> None:
        """Restarts every station from its backup, or on an empty disk if it has none."""
        self.kill(*self.names)
        for name in self.names:
            shutil.rmtree(self.data(name))
            if self.file(name, "backup").exists():
                self.file(name, "backup").rename(self.data(name))
        self.start(*self.names)

    def vouch_for_disks(self, session: str, *flags: str) -> None:
        """A recovery must ask for the operator's word if a station has lost its record. That word accepts no loss."""
        asks = wait(lambda: "--disks-are-current" in (self.cluster.show(session).get("waits_for") or ""), 15, 0.3)
        demand(asks, f"the session waits for {self.cluster.show(session).get('waits_for')}, and not for the operator's word")
        self.cluster.operate("cluster", "add-stations", "--disks-are-current", *flags)

    def vouch_without_a_disk(self, session: str, seconds: float = 15) -> None:
        """A recovery that lacks a disk must wait, and say why, if a station has restarted. One command then ends the wait."""
        waits = lambda: self.cluster.show(session).get("waits_for") or ""
        asks = wait(lambda: "without one of its hosts' disks" in waits(), seconds, 0.1)
        demand(asks, f"the session waits for {waits() or 'nothing'}, and not because of its lost disk")
        self.vouch_for_disks(session)

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(number)

    def reload(self, name: str) -> None:
        """Gives it the operator's cluster file, and has it read that and its credential."""
        shutil.copy(self.cluster.file, self.file(name, "toml"))
        before = self.log(name).count("reloaded")
        self.signal(signal.SIGHUP, name)
        wait_for(lambda: self.log(name).count("reloaded") > before, f"{name} to reload")

    def log(self, name: str) -> str:
        return self.file(name, "log").read_text(errors="replace")

    def states(self) -> dict[str, str]:
        """As `statite status` has them."""
        rows = json.loads(self.cluster.attempt("status", "--json").output or "{}").get("stations", [])
        return {row["station"]: row["state"] for row in rows}

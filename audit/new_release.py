#!/usr/bin/env python3
"""A cluster that a release from before stations has run under load and faults is taken over by this build.

It takes audit.py's arguments, and `RELEASE` names that release's binary. The plan's faults strike before and after the change.
The clients carry on throughout, so their records show whether the migration kept everything.
"""

import os
import shutil
import time
from pathlib import Path
from typing import Any

import audit
from deployment import Deployment, Program
from faults import Faults
from load import Ground

REOPENS_WITHIN_S, STARTS = 60, 6


class Released(Deployment):
    """Its stations wait for the change."""

    def __init__(self, statite: str, directory: Path) -> None:
        super().__init__(os.environ["RELEASE"], directory)
        self.build = str(Path(statite).resolve())
        self.waiting: list[tuple[Any, ...]] = []

    def start_station(self, *arguments: Any) -> None:
        self.waiting.append(arguments)

    def start_stations(self) -> list[Program]:
        return [Deployment.start_station(self, *arguments) for arguments in self.waiting]


class WithoutStations(Ground):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.programs.clear()


class Change(Faults):
    def inflict(self, plan: str, until: float) -> None:
        super().inflict(plan, time.time() + (until - time.time()) / 3)
        self.await_repair(until)
        saves = self.save_all()
        self.keep_old_disks()
        self.lasting(0.5, 2)
        self.change_release()
        self.await_repair(until)
        self.ground.faults.add("healed")
        # The copies are still the old release's.
        self.kill("rolled back")
        self.ground.faults.add("healed")
        self.await_repair(until)
        super().inflict(plan, until)
        for save in saves:
            self.ground.deployment.run("replay", save)

    def save_all(self) -> list[Path]:
        saves = [self.ground.out / f"{name}.save" for name in self.ground.sessions]
        for save in saves:
            self.ground.deployment.operate("session", "save", save.stem, "--out", save)
        return saves

    def change_release(self) -> None:
        deployment, programs = self.ground.deployment, [*self.hosts, *self.ground.terminals]
        victim, disk = self.victim(), self.draw.choice(["kept", "emptied", "rolled back", "corrupted", "truncated"])
        self.note("multiple", f"change the release, with the disk of {victim} {disk}")
        for program in programs:
            program.kill()
        self.spoil(victim, disk)
        shutil.copytree(self.data, self.ground.out / "as-released", ignore=shutil.ignore_patterns("*.old", "*.scrap"))
        deployment.statite = deployment.build
        for program in programs:
            program.command[0] = deployment.build
        for host in self.everyone:
            self.interrupt_migration(host)
        for program in programs:
            program.start()
        self.add_stations()
        self.await_service()

    def interrupt_migration(self, host: int) -> None:
        """Each kill comes soon after the host has first made, renamed or deleted a file."""

        def names() -> set[Path]:
            return set((self.data / str(host)).glob("*/*"))

        for start in range(STARTS):
            before, give_up = names(), time.time() + 0.5
            self.hosts[host].start()
            while names() == before and time.time() < give_up:
                time.sleep(0.0005)
            time.sleep(self.draw.random() * 0.003 * 3**start)
            self.hosts[host].kill()
            if any(path.is_dir() for path in names()):
                self.ground.faults.add("reached", "a kill during the migration")

    def add_stations(self) -> None:
        ground, deployment = self.ground, self.ground.deployment
        key = deployment.directory / "cluster.key"
        for number in (1, 2):
            credential = deployment.directory / f"station-farm-{number}.credential"
            deployment.run("keys", "station", f"farm/{number}", "--out", credential, "--key", key)
        ground.stations = deployment.start_stations()
        ground.programs |= {f"station {number}": station for number, station in enumerate(ground.stations, 1)}
        # A file with other addresses could not be signed as the next version.
        deployment.operators_cluster = deployment.cluster
        deployment.operate("cluster", "add-stations", "--disks-are-current")

    def await_service(self) -> None:
        deployment, give_up = self.ground.deployment, time.time() + REOPENS_WITHIN_S
        while (status := deployment.ask("status"))[0]:
            if time.time() > give_up:
                raise RuntimeError(f"the documented steps did not reopen every session: {status}")
            time.sleep(0.5)


if __name__ == "__main__":
    vars(audit).update(Deployment=Released, Ground=WithoutStations, faults_for=lambda options: Change)
    audit.main()

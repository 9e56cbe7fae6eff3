"""Faults of the site's two stations, alone and together with those of hosts."""

import contextlib
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import disks
from faults import Faults
from forwarder import FIRST_HOST, FIRST_STATION

Fault = Callable[[], None]
Outage = Callable[[int], contextlib.AbstractContextManager[None]]
DISKS = ["kept", "emptied", "rolled back", "corrupted", "truncated"]


class StationFaults(Faults):
    """An outage is of station 0 or 1 by its place in the ground's list, and lasts as long as its `with` block."""

    PLANS = ("stations", "stations-and-hosts")
    has_restarted_a_station = has_spoiled_a_host = False

    def station_disk(self, station: int) -> Path:
        return self.ground.station_disks / f"station-{station + 1}"

    def keep_old_disks(self) -> None:
        super().keep_old_disks()
        for station in range(2):
            old = self.station_disk(station).with_suffix(".old")
            # Some copies are left to grow several recoveries old.
            if not old.exists() or self.draw.random() < 0.5:
                shutil.rmtree(old, ignore_errors=True)
                subprocess.run(["cp", "-r", self.station_disk(station), old], capture_output=True, check=False)

    def spoil(self, host: int, disk: str) -> None:
        self.has_spoiled_a_host |= disk != "kept"
        super().spoil(host, disk)

    def spoil_station(self, station: int, disk: str) -> None:
        directory = self.station_disk(station)
        if disk in ("emptied", "rolled back"):
            shutil.rmtree(directory)
        if disk == "rolled back":
            shutil.copytree(directory.with_suffix(".old"), directory)
        for path in directory.glob("records/*.records"):
            if disk == "corrupted":
                disks.anywhere(disks.damage, path, self.draw)
            elif disk == "truncated":
                path.write_bytes(path.read_bytes()[: self.draw.randint(0, path.stat().st_size)])

    @contextlib.contextmanager
    def killed(self, station: int, disk: str) -> Iterator[None]:
        self.note("single", f"kill station {station + 1} ({disk})")
        self.ground.stations[station].kill()
        self.spoil_station(station, disk)
        yield
        self.ground.stations[station].start()
        self.has_restarted_a_station = True

    @contextlib.contextmanager
    def frozen(self, station: int) -> Iterator[None]:
        self.note("single", f"freeze station {station + 1}")
        self.ground.stations[station].process.send_signal(signal.SIGSTOP)
        yield
        self.ground.stations[station].process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def cut_off(self, station: int, ways: str, **rule: float) -> Iterator[None]:
        self.note("single", f"{rule or 'cut'} station {station + 1} and hosts, {ways}")
        outward = [(FIRST_STATION + station, FIRST_HOST + host) for host in self.everyone]
        inward = [link[::-1] for link in outward]
        links = {"outward": outward, "inward": inward, "both ways": outward + inward}[ways]
        self.forwarder.impose(links, **(rule or {"loss": 1}))
        yield
        self.forwarder.impose(links)

    @contextlib.contextmanager
    def unwritable(self, station: int) -> Iterator[None]:
        """It may stop, with a clear error."""
        self.note("single", f"fail the writes of station {station + 1}")
        program = self.ground.stations[station]
        resource.prlimit(program.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        yield
        program.kill(may_refuse=True)
        program.start()
        self.has_restarted_a_station = True

    def alone(self, outage: Outage) -> None:
        with outage(self.draw.randrange(2)):
            self.lasting(0.05, 0.5, 2.5, 4)

    def beside(self, fault: Fault) -> None:
        """The hosts' fault comes while a station is out. Only a host's bad disk with a station's restart may need an operator."""
        self.has_restarted_a_station = self.has_spoiled_a_host = False
        with self.draw.choice(self.outages())(self.draw.randrange(2)):
            self.lasting(0, 0.3, 2)
            self.ground.faults.add("healed")
            fault()
            self.lasting(0, 0.3, 2)
        may_ask = self.has_restarted_a_station and self.has_spoiled_a_host
        if may_ask and "without one of its hosts' disks" in self.ground.deployment.await_request_for_word(10):
            self.ground.deployment.operate("cluster", "add-stations", "--disks-are-current")

    def one_then_the_other(self, disk: str) -> None:
        """The second goes just as the first comes back, with a bad disk."""
        first = self.draw.randrange(2)
        with self.killed(first, disk):
            self.lasting(0.3, 2)
        self.note("multiple", "and then the other station")
        with self.killed(1 - first, "kept"):
            time.sleep(2)

    def outages(self) -> list[Outage]:
        outages: list[Outage] = [partial(self.killed, disk=disk) for disk in DISKS]
        outages += [partial(self.cut_off, ways=ways) for ways in ("both ways", "inward", "outward")]
        outages += [partial(self.cut_off, ways="both ways", hold_s=2), self.frozen]
        # A volatile cache is a file too, which the limit would break.
        return outages if "power" in self.ground.options.amid else [*outages, self.unwritable]

    def plans(self) -> dict[str, list[Fault]]:
        of_hosts = [partial(kill, disk) for kill in (self.kill, self.kill_all) for disk in DISKS[:3]]
        of_hosts += [partial(self.kill_two), partial(self.freeze, 0.45, 1, 3), partial(self.cut, "hosts")]
        together: list[Fault] = [partial(self.beside, fault) for fault in of_hosts]
        return {
            "stations": [partial(self.alone, outage) for outage in self.outages()],
            "stations-and-hosts": together + [partial(self.one_then_the_other, disk) for disk in DISKS[1:3]],
        }

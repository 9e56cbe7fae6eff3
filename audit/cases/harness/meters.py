"""What the machine does while cases run: how busy it is, what its hypervisor withholds, and how long it stalls."""

import os
import threading
import time
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

# A hypervisor that withholds time from busy cores has none for the idle ones either. So each tick that it has withheld
# cancels this many idle ones.
IDLE_TICKS_PER_STOLEN = 3
READING_EVERY_S, READINGS_AVERAGED = 0.2, 5
WAKE_EVERY_S = 0.02


@dataclass(frozen=True)
class Ticks:
    """One core's, since the machine started. Waiting for a disk counts as idle."""

    idle: int
    stolen: int
    total: int


def read_ticks() -> dict[int, Ticks]:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    counts = {int(row[0][3:]): [int(word) for word in row[1:9]] for row in rows if row[0][3:].isdigit()}
    return {core: Ticks(idle=each[3] + each[4], stolen=each[7], total=sum(each)) for core, each in counts.items()}


def free_memory_gib() -> int:
    lines = Path("/proc/meminfo").read_text().splitlines()
    return next(int(line.split()[1]) >> 20 for line in lines if line.startswith("MemAvailable"))


class Load:
    def __init__(self) -> None:
        self.readings = deque([read_ticks()], maxlen=READINGS_AVERAGED + 1)

    def wait_for_a_reading(self) -> None:
        time.sleep(READING_EVERY_S)
        self.readings.append(read_ticks())

    def busy_share(self, cores: Sequence[int]) -> float:
        """How busy these were in the last second."""
        pairs = [(self.readings[0][core], self.readings[-1][core]) for core in cores]
        spare = sum(now.idle - then.idle - IDLE_TICKS_PER_STOLEN * (now.stolen - then.stolen) for then, now in pairs)
        return 1 - spare / max(1, sum(now.total - then.total for then, now in pairs))

    def stolen_share(self, cores: Sequence[int]) -> float:
        """How much of their time the hypervisor withheld in the last second."""
        pairs = [(self.readings[0][core], self.readings[-1][core]) for core in cores]
        return sum(now.stolen - then.stolen for then, now in pairs) / max(1, sum(now.total - then.total for then, now in pairs))


class Stalls:
    """A thread on each core does nothing but sleep. A stall is the time by which one of them wakes late."""

    def __init__(self, cores: Iterable[int]) -> None:
        self.meters: list[Meter] = []
        for core in cores:
            threading.Thread(target=self.watch, args=[core], daemon=True).start()

    def watch(self, core: int) -> None:
        os.sched_setaffinity(threading.get_native_id(), [core])
        woke = time.monotonic()
        while True:
            due = woke + WAKE_EVERY_S
            time.sleep(WAKE_EVERY_S)
            woke = time.monotonic()
            for meter in self.meters.copy():
                meter.longest_stall = max(meter.longest_stall, woke - due)


class Meter:
    """Measures the machine from now until `stop`. All times are in seconds."""

    def __init__(self, stalls: Stalls, cores: Sequence[int]) -> None:
        self.stalls, self.cores = stalls, cores
        self.began, self.ticks = time.monotonic(), read_ticks()
        self.seconds = self.stolen = self.longest_stall = 0.0
        stalls.meters.append(self)

    def stop(self) -> None:
        """`stolen` is then the most that the hypervisor withheld from any one of the cores."""
        self.stalls.meters.remove(self)
        self.seconds, ticks = time.monotonic() - self.began, read_ticks()
        self.stolen = max(ticks[core].stolen - self.ticks[core].stolen for core in self.cores) / os.sysconf("SC_CLK_TCK")

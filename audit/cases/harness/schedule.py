"""When another case may start.

Most cases wait far more than they compute, so many run at once. But to a session a host that gets no core is a fault,
so the machine must never be full.
"""

import os
import time
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

# While the cores are busier than this, each case counts as CORES_WHEN_BUSY at least.
BUSY_SHARE = 0.75
CORES_WHEN_BUSY = 2
# A hypervisor that withholds time from busy cores has none for the idle ones either. So each tick that it has withheld
# cancels this many idle ones.
IDLE_TICKS_PER_STOLEN = 3
READING_EVERY_S, READINGS_AVERAGED = 0.2, 5


class Needs(Protocol):
    cores: float
    memory_gib: float


@dataclass
class Room:
    # None is all that this process may use.
    cores: int | None
    memory_gib: int

    def holds(self, cases: Sequence[Needs], busy_share: float) -> bool:
        """Whether these may run together. Any case may run alone."""
        if busy_share > BUSY_SHARE:
            cores = sum(max(each.cores, CORES_WHEN_BUSY) for each in cases)
        else:
            cores = sum(each.cores for each in cases)
        usable = self.cores or len(os.sched_getaffinity(0))
        return len(cases) == 1 or (cores <= usable and sum(each.memory_gib for each in cases) <= self.memory_gib)


def free_memory_gib() -> int:
    lines = Path("/proc/meminfo").read_text().splitlines()
    return next(int(line.split()[1]) >> 20 for line in lines if line.startswith("MemAvailable"))


def busy_shares() -> Iterator[float]:
    """Yields, five times a second, how busy the cores that this process may use were in the last second."""
    readings = deque([read_ticks()], maxlen=READINGS_AVERAGED + 1)
    while True:
        time.sleep(READING_EVERY_S)
        readings.append(read_ticks())
        (idle_before, all_before), (idle, all_ticks) = readings[0], readings[-1]
        yield 1 - (idle - idle_before) / max(1, all_ticks - all_before)


def read_ticks() -> tuple[int, int]:
    """Those that were spare, as idle or spent waiting for a disk, and all of them."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(word) for word in row[1:9]] for row in rows if row[0] in ours]
    return sum(each[3] + each[4] - IDLE_TICKS_PER_STOLEN * each[7] for each in ticks), sum(map(sum, ticks))

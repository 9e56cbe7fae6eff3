"""Which case starts next, and on which cores. Nothing here reads a clock or starts a process.

Most cases wait far more than they compute, so many share a pool of cores. But to a session a host that gets no core
is a fault. So the pool must never be full, and a case that declares whole cores has them to itself.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

# While the pool is busier than this, each case in it counts as CORES_WHEN_BUSY at least.
BUSY_SHARE = 0.75
CORES_WHEN_BUSY = 2
# A case may also use the pool, for bursts and for programs that size themselves by the cores that they see.
# One that owns this many has no need to. The lab wants as many before its threads poll.
ENOUGH_CORES = 16
# Cases wait until the hypervisor has withheld less than this share of the time, for this long.
STOLEN_SHARE, CALM_FOR_S = 0.15, 2
# In all they wait for at most this long, and this share of the run so far.
HELD_AT_FIRST_S, HELD_SHARE = 30, 0.4


@dataclass(frozen=True)
class Needs:
    name: str
    seconds: float
    cores: float
    memory_gib: float
    owns_cores: bool

    @property
    def cost(self) -> float:
        return self.seconds * self.cores

    def as_measured(self, seconds: float, processor_seconds: float) -> "Needs":
        """A case in the pool counts for what it used, if that is more than it declares."""
        used = processor_seconds / max(seconds, 1)
        return replace(self, seconds=seconds, cores=self.cores if self.owns_cores else max(self.cores, used))


def sample(cases: Iterable[Needs], core_seconds: float) -> list[Needs]:
    """As many files as fit, each by its cheapest case, then their second cheapest, and so on. Controls come last."""
    taken_of_file: Counter[str] = Counter()
    ranked = []
    for case in sorted(cases, key=lambda case: ("control" in case.name.partition(":")[2], case.cost, case.name)):
        file = case.name.partition(":")[0]
        ranked.append((taken_of_file[file], case))
        taken_of_file[file] += 1
    chosen = []
    for _, case in sorted(ranked, key=lambda each: each[0]):
        if case.cost <= core_seconds:
            chosen.append(case)
            core_seconds -= case.cost
    return chosen


class Hold:
    """A host that the hypervisor stops is a fault that its case did not ask for. So no case starts while that is going on,
    or just after. A machine that is always like that is waited for only so long."""

    def __init__(self) -> None:
        self.until = self.held = self.asked = 0.0
        self.was_on = False

    def is_on(self, now: float, stolen_share: float) -> bool:
        self.held += (now - self.asked) * self.was_on
        self.asked = now
        if stolen_share > STOLEN_SHARE:
            self.until = now + CALM_FOR_S
        self.was_on = now < self.until and self.held < HELD_AT_FIRST_S + now * HELD_SHARE
        return self.was_on


class Schedule:
    """The lower half of the cores is the pool. The others are given to one case at a time, and join the pool once no
    case is waiting for them. The pool only grows, so no running case can reach a core that another is given later."""

    def __init__(self, cases: Iterable[Needs], cores: Sequence[int], memory_gib: float) -> None:
        self.most_owned = len(cores) // 2
        self.pool, self.free = sorted(cores)[: len(cores) - self.most_owned], sorted(cores)[len(cores) - self.most_owned :]
        self.memory_gib = memory_gib
        self.running: dict[Needs, list[int]] = {}
        longest_first = sorted(cases, key=lambda case: -case.seconds)
        self.sharers = [case for case in longest_first if not self.cores_to_own(case)]
        # Narrow cases fill the gaps between wide ones, which would seldom find a gap of their own.
        self.owners = sorted(filter(self.cores_to_own, longest_first), key=lambda case: -case.cost)

    def is_over(self) -> bool:
        return not (self.owners or self.sharers or self.running)

    def start(self, busy_share: float) -> tuple[Needs, list[int]] | None:
        """A case that may start now, and the cores that it may use, with its own last. `busy_share` is the pool's."""
        if not self.owners:
            self.pool, self.free = sorted(self.pool + self.free), []
        # Those that share go strictly in order, since small ones that overtook a large one would keep it waiting.
        case = next((case for case in [*self.owners, *self.sharers[:1]] if self.fits(case, busy_share)), None)
        if case is None:
            return None
        count = self.cores_to_own(case)
        (self.owners if count else self.sharers).remove(case)
        own, self.free = self.free[:count], self.free[count:]
        self.running[case] = own
        return case, own if count >= max(ENOUGH_CORES, case.cores) else self.pool + own

    def end(self, case: Needs) -> None:
        self.free = sorted(self.free + self.running.pop(case))

    def cores_to_own(self, case: Needs) -> int:
        return min(math.ceil(case.cores), self.most_owned) if case.owns_cores else 0

    def cores_of_the_pool(self, case: Needs, busy_share: float) -> float:
        """On a small machine, a case counts on the pool for the cores that it cannot own."""
        share = max(0, case.cores - self.cores_to_own(case))
        return max(share, CORES_WHEN_BUSY) if share and busy_share > BUSY_SHARE else share

    def fits(self, case: Needs, busy_share: float) -> bool:
        """A case that is too large for the pool, or for memory, has it alone."""
        wanted = self.cores_of_the_pool(case, busy_share)
        taken = sum(self.cores_of_the_pool(each, busy_share) for each in self.running)
        return (
            self.cores_to_own(case) <= len(self.free)
            and (not wanted or not taken or taken + wanted <= len(self.pool))
            and (not self.running or sum(each.memory_gib for each in [case, *self.running]) <= self.memory_gib)
        )

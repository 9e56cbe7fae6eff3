"""How cases/run shares the machine between cases, and the table of times that it plans by."""

import itertools
import random
import runpy
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace

schedule, times = (
    SimpleNamespace(**runpy.run_path(Path(__file__).parent / f"cases/harness/{name}.py")) for name in ("schedule", "times")
)
Schedule = schedule.Schedule
numbers = itertools.count()


def sharer(seconds=15, cores=0.5, memory_gib=1):
    return schedule.Needs(f"sharer {next(numbers)}", seconds, cores, memory_gib, owns_cores=False)


def owner(cores, seconds=15, memory_gib=1):
    return schedule.Needs(f"owner {next(numbers)}", seconds, cores, memory_gib, owns_cores=True)


def start_all(plan, busy_share=0):
    return dict(iter(lambda: plan.start(busy_share), None))


class Scheduling(unittest.TestCase):
    def test_every_case_runs_once_and_no_other_can_reach_its_cores(self):
        for seed, size in itertools.product(range(10), [1, 2, 3, 8, 32, 64]):
            draw, cores = random.Random(seed), range(5, 5 + 2 * size, 2)
            cases = [owner(draw.choice([1, 1.5, 2, 3, 8, 16]), draw.random(), draw.choice([1, 30])) for _ in range(30)]
            cases += [sharer(draw.random(), draw.choice([0.5, 2])) for _ in range(draw.choice([0, 200]))]
            plan, running, ended = Schedule(cases, cores, memory_gib=20 + 80 * (seed % 2)), {}, []
            while not plan.is_over():
                running |= start_all(plan, busy_share=draw.random())
                for case, usable in running.items():
                    self.assertTrue(usable and set(usable) <= set(cores))
                    if case.owns_cores:
                        reached = {core for other in running if other != case for core in running[other]}
                        due = int(min(case.cores, size // 2))
                        self.assertFalse(due and reached.intersection(usable[-due:]), (seed, size, case))
                        self.assertGreaterEqual(len(usable), due)
                ended.append(draw.choice(list(running)))
                plan.end(ended[-1])
                del running[ended[-1]]
            self.assertCountEqual(ended, cases)

    def test_a_case_has_the_pool_beside_its_own_cores_unless_it_owns_plenty(self):
        narrow, wide = owner(2), owner(16)
        self.assertEqual(start_all(Schedule([narrow], range(32), 100)), {narrow: [*range(16), 16, 17]})
        self.assertEqual(start_all(Schedule([wide], range(32), 100)), {wide: [*range(16, 32)]})

    def test_the_pool_holds_what_its_cases_declare_and_fewer_while_it_is_busy(self):
        cases = [owner(16), owner(16), *(sharer() for _ in range(100))]
        for busy_share, count in (0.5, 32), (0.8, 8):
            started = start_all(Schedule(cases, range(32), 100), busy_share)
            self.assertEqual([usable for case, usable in started.items() if not case.owns_cores], [[*range(16)]] * count)

    def test_cores_join_the_pool_once_no_case_waits_for_them(self):
        last = owner(4)
        plan = Schedule([last, *(sharer() for _ in range(100))], range(32), 100)
        self.assertEqual(len(start_all(plan)), 1 + 2 * 28)
        plan.end(last)
        self.assertEqual(list(start_all(plan).values()), [[*range(32)]] * 8)

    def test_a_small_machine_keeps_room_in_the_pool_for_the_cores_that_a_case_cannot_own(self):
        started = start_all(Schedule([owner(3), *(sharer() for _ in range(9))], range(4), 100))
        self.assertEqual(list(started.values()), [[0, 1, 2, 3], [0, 1], [0, 1]])

    def test_the_longest_start_first_and_none_that_shares_overtakes(self):
        short, large, long = sharer(1), sharer(2, cores=2), sharer(3)
        self.assertEqual(list(start_all(Schedule([short, large, long], range(2), 100))), [long])

    def test_narrow_cases_fill_the_cores_that_wide_ones_leave(self):
        first, second, narrow = owner(10, seconds=30), owner(10), owner(6)
        self.assertEqual(list(start_all(Schedule([narrow, second, first], range(32), 100))), [first, narrow])

    def test_a_measurement_raises_a_share_of_the_pool_and_never_lowers_it(self):
        measured = [sharer().as_measured(10, 30), sharer().as_measured(10, 1), owner(2).as_measured(10, 30)]
        self.assertEqual([(case.seconds, case.cores) for case in measured], [(10, 3), (10, 0.5), (10, 2)])

    def test_memory_is_not_promised_twice(self):
        cases = [owner(1, memory_gib=6), *(sharer(memory_gib=2) for _ in range(9))]
        self.assertEqual(len(start_all(Schedule(cases, range(32), memory_gib=11))), 3)

    def test_a_sample_covers_files_before_it_takes_a_second_case_of_one(self):
        costs = {"a:cheap": 1, "a:second": 2, "a:control": 1, "b:dear": 5, "b:control": 1, "c:too_dear": 50}
        cases = [schedule.Needs(name, cost, 1, 1, False) for name, cost in costs.items()]
        self.assertEqual([case.name for case in schedule.sample(cases, 6)], ["a:cheap", "b:dear"])
        self.assertEqual([case.name for case in schedule.sample(cases, 8)], ["a:cheap", "b:dear", "a:second"])


class Times(unittest.TestCase):
    def test_the_table_takes_only_sound_measurements_of_cases_that_still_exist(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        kept, recorded = directory / "kept.tsv", directory / "run.tsv"
        times.write(kept, times.KEPT_COLUMNS, [[case, 1, 2] for case in ("passed", "failed", "died", "not run", "gone")])
        run = [("passed", "ok", 4), ("new", "open", 4), ("failed", "FAILED", 4), ("died", "advisory", None)]
        times.record(recorded, [times.Measured(case, verdict, 0, 3, used, 0, 0) for case, verdict, used in run])
        times.keep([recorded], ["passed", "failed", "died", "not run", "new"], kept)
        self.assertEqual(
            {case: row["seconds"] + row["processor_seconds"] for case, row in times.read(kept).items()},
            {"passed": "34", "new": "34", "failed": "12", "died": "12", "not run": "12"},
        )


class Holding(unittest.TestCase):
    def held(self, stolen_share):
        hold = schedule.Hold()
        return [second for second in range(1000) if hold.is_on(second, stolen_share(second))]

    def test_no_case_starts_while_the_hypervisor_withholds_much(self):
        self.assertEqual(self.held(lambda second: 0.3 if 500 <= second < 540 else 0.05), list(range(500, 541)))

    def test_a_machine_that_never_calms_still_runs_its_cases(self):
        self.assertAlmostEqual(len(self.held(lambda _: 0.5)), 430, delta=2)

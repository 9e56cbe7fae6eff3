"""The rules by which cases/run judges a case."""

import runpy
import unittest
from pathlib import Path

judge = runpy.run_path(Path(__file__).parent / "cases/harness/verdicts.py")["judge"]


class Verdicts(unittest.TestCase):
    def test_an_unmarked_case_must_keep_its_demand(self):
        self.assertIs(judge("kept", "").passes, True)
        self.assertIs(judge("broken", "inputs were lost").passes, False)
        self.assertIs(judge("error", "could not be set up").passes, False)

    def test_a_marked_case_must_fail_for_its_reason(self):
        self.assertIs(judge("broken", "3 inputs were lost", expected="were lost").passes, True)
        self.assertIs(judge("broken", "the session ran twice", expected="were lost").passes, False)

    def test_a_failed_set_up_is_never_an_expected_failure(self):
        self.assertIs(judge("error", "could not be set up: inputs were lost", expected="were lost").passes, False)

    def test_a_marked_case_that_passes_must_lose_its_mark(self):
        verdict = judge("kept", "", expected="were lost")
        self.assertIs(verdict.passes, False)
        self.assertIn("remove", verdict.text)

    def test_an_advisory_case_decides_nothing_and_says_why(self):
        for kind in ("kept", "broken", "error"):
            verdict = judge(kind, "", advisory="it is a race")
            self.assertIsNone(verdict.passes)
            self.assertIn("it is a race", verdict.text)

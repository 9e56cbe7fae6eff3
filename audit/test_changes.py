"""The checks of upgrades and of tokens, each shown to fail."""

import unittest

import editions
import intruders
import model
from checker import judge_session
from test_checker import NAME, SESSION, Story


def upgraded(at_input, edition, meddle=lambda app: None):
    """A sound story in which the turn after one input imports a version."""

    class Upgraded(Story):
        def turn(self, kind, who, number, payload):
            super().turn(kind, who, number, payload)
            if (kind, number) == (model.INPUT, at_input):
                super().turn(model.UPGRADED, edition, 0, b"")
                meddle(self.app)

    return Upgraded()


def broken(story, *outcomes):
    orders = [[0, "upgrade", SESSION, edition, outcome, ""] for edition, outcome in outcomes]
    return set(judge_session(NAME, SESSION, story.events, story.sink, [], story.windows, orders=orders)["broken"])


class Upgrades(unittest.TestCase):
    def test_sound_upgrades_pass(self):
        self.assertEqual(broken(upgraded(9, 1), (1, True), (3, False), (4, None)), set())
        self.assertEqual(broken(upgraded(9, 1), (1, None)), set())

    def test_the_old_code_running_after_an_upgrade_is_caught(self):
        story = upgraded(9, 1, lambda app: setattr(app, "edition", 0))
        self.assertIn("no divergence", broken(story, (1, True)))

    def test_each_lie_about_an_upgrade_is_caught(self):
        for lie, (story, *outcomes) in {
            "nobody asked for it": (upgraded(9, 1),),
            "it ran though it was said to have failed": (upgraded(9, 1), (1, False)),
            "a broken version ran": (upgraded(9, 3), (3, None)),
            "it was said to run and did not": (Story(), (1, True)),
        }.items():
            with self.subTest(lie):
                self.assertEqual(broken(story, *outcomes), {editions.PROMISE})

    def test_an_upgrade_that_is_repeated_or_out_of_order_is_caught(self):
        orders = [(1, True, ""), (2, True, "")]
        self.assertEqual([len(editions.judge(orders, ran, True)) for ran in ([1, 2], [1, 1, 2], [2, 1])], [0, 1, 1])


class Tokens(unittest.TestCase):
    BEFORE = [[0, "offered", 5, 1], [1, "acknowledged", 5, 1, 1]]
    AFTER = [[2, "shut out", 5, "it was revoked"], [2, "offered", 5, 2], [3, "acknowledged", 5, 1, 2]]

    def test_only_an_input_from_after_the_revocation_counts(self):
        self.assertEqual(intruders.judge_events(self.BEFORE + self.AFTER)[0], "kept")
        self.assertEqual(intruders.judge_events(self.BEFORE + self.AFTER + [[4, "acknowledged", 5, 2, 2]])[0], "broken")

    def test_a_token_that_never_worked_proves_nothing(self):
        self.assertEqual(intruders.judge_events(self.BEFORE[:1] + self.AFTER[:2])[0], "not tested")


if __name__ == "__main__":
    unittest.main()

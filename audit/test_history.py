"""Each check of history.py, shown to fail: a sound record is made up, and then one thing in it is changed."""

import unittest
import zlib

from history import ANSWER, DEEP, DISCARDS, EFFECT, FINAL, INPUT, JOINED, PLAIN, REPORT, TRAP, Model, Report, Story

VERBS = [PLAIN, EFFECT, TRAP, DEEP, DEEP, FINAL]
FAILING = {3, 5}


def sound_record(leave_trace=False, skip=None):
    events = [["session", "s", {}, None, None], ["actor", "a", "s", 0, "honest", 0, None], ["open", "a", 0]]
    events.append(["moved", "a", 1, 0])
    model = Model()

    def take_turn(kind, who, number, crc, verb=PLAIN):
        report = model.run(Report(0, kind, who, number, crc, model.turn, 0, 0, 0, 0, 0, 0), verb)
        events.append(["output", "a", report.turn, "digest", report.digest, REPORT.pack(*report).hex()])
        return report

    take_turn(JOINED, 0, 0, 0)
    for number, verb in enumerate(VERBS, 1):
        events.append(["offered", "a", number, verb, number, 100 + number])
        if number in FAILING:
            events.append(["failed", "a", {"input": number, "message": "it trapped"}])
            model.state[7] += leave_trace
        elif number != skip and take_turn(INPUT, 0, number, 100 + number, verb).effect:
            events.append(["applied", "s", 1, model.effects[0], "00"])
            take_turn(ANSWER, 200, 1, zlib.crc32(b"\0"))
        events.append(["acknowledged", "a", number, number])
    return events + [["left as", "s", "serving"]]


def broken(events):
    return {promise for promise, _ in Story([[at, *event] for at, event in enumerate(events + [["end"]])]).wrong}


def without(kind):
    return [event for event in sound_record() if event[0] != kind]


def refusal(reason, saved_through=6, can_reopen=False):
    return ["refused", "a", {"reason": reason, "message": "no", "saved_through": saved_through, "can_reopen": can_reopen}]


class Lies(unittest.TestCase):
    def test_a_sound_record_passes(self):
        self.assertEqual(broken(sound_record()), set())

    def test_each_lie_is_caught(self):
        sound = sound_record()
        applied = next(event for event in sound if event[0] == "applied")
        twin = [["actor", "b", "s", 0, "twin", 0, None], ["offered", "b", 1, PLAIN, 0, 999], ["acknowledged", "b", 1, 1]]
        deeper = [[*event[:4], 99, event[5]] if event[:3] == ["offered", "a", 4] else event for event in sound]
        closed_early = sound[:4] + [["closing", "s", False], ["closed", "s"]] + sound[4:]
        lies = {
            "an acknowledged input never ran": (sound_record(skip=1), "kept"),
            "a twin's other bytes were acknowledged": (sound + twin, "kept"),
            "a failure was not told": (without("failed"), "failures are told"),
            "a failed turn left a trace": (sound_record(leave_trace=True), "no divergence"),
            "an input both failed and ran": (sound + [["failed", "a", {"input": 4, "message": "no"}]], "no divergence"),
            "the stack's limit varied": (deeper, "no divergence"),
            "an effect was dropped": (without("applied"), "effects once"),
            "an effect was applied twice": (sound + [applied], "effects once"),
            "a close succeeded while it owed": (closed_early, DISCARDS),
            "a session disappeared": (without("left as"), DISCARDS),
            "it was closed by nobody": (sound + [refusal("closed")], DISCARDS),
            "a prompt client was dropped": (sound + [refusal("fell_behind")], DISCARDS),
            "a client expired early": (sound + [refusal("expired")], DISCARDS),
            "a refusal took back inputs": (sound + [refusal("suspended", 2, True)], "honest refusal"),
            "a term had two hosts": (sound + [["moved", "a", 1, 5]], "one emitter"),
            "an output changed": (sound + [["open", "a", 0], ["output", "a", 1, "other", 0, ""]], "one value"),
            "an output was skipped": (sound + [["output", "a", 99, "digest", 0, ""]], "order"),
            "it never served again": (sound_record(skip=6), "reopens"),
        }
        for lie, (events, promise) in lies.items():
            with self.subTest(lie):
                self.assertIn(promise, broken(events))


if __name__ == "__main__":
    unittest.main()

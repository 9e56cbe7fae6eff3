"""Shows that each check can fail: a faultless story passes, and each lie told in it is caught by name."""

import unittest
import zlib

import model
from checker import judge_session, standings
from sink import xxh3_of_16_bytes

NAME, SESSION, INPUTS, EVERY_S = "story", "5f0c", 120, 0.05
ALWAYS = [(0, 0, 1000, 1000), (1, 0, 1000, 1000)]
UNREACHABLE = {"reason": "unreachable", "message": "why", "saved_through": 20, "can_reopen": True}


class Story:
    """Client 0 sends inputs, a timer fires after each, and the session moves once."""

    def __init__(self, meddle=lambda app, seen: seen):
        self.app, self.meddle = model.Model(NAME.encode()), meddle
        self.events, self.sink, self.faults, self.windows, self.now = [], [], [], ALWAYS, 0
        for client in range(2):
            self.events += [[0, "open", client, 0], [0, "moved", client, 1, 0]]
        for number in range(1, INPUTS + 1):
            self.now, payload = number * EVERY_S, b"%d" % number
            if number == 60:
                self.events += [[self.now, "moved", client, 2, 1] for client in range(2)]
            self.events.append([self.now, "offered", 0, number, len(payload), zlib.crc32(payload), self.now])
            self.events.append([self.now, "acknowledged", 0, number, number])
            self.turn(model.FINAL if number == INPUTS else model.INPUT, 0, number, payload)
            if number < INPUTS:
                self.turn(model.TIMER, 7, 0, b"")
        self.events.append([self.now, "end"])

    def turn(self, kind, who, number, payload):
        clock = (self.app.turn + 1) * model.TICK_NS
        seen = model.Report(0, kind, who, number, len(payload), zlib.crc32(payload), clock, *[0] * 8)
        report = self.app.run(self.meddle(self.app, seen))
        for client in range(2):
            self.events.append([self.now, "output", client, report.turn, "", model.LAYOUT.pack(*report).hex()])
        if effect := report.effect:
            body, answer = model.effect_body(report).hex(), b"answer %d" % effect
            self.sink.append([self.now, "request", SESSION, effect, f"{SESSION}/{effect}", 1, body])
            self.sink.append([self.now, "applied", SESSION, effect, body, answer.hex()])
            self.turn(model.ANSWER, 200, effect, answer)

    def find(self, *fields):
        return next(at for at, event in enumerate(self.events) if event[1 : 1 + len(fields)] == list(fields))

    def tell(self, at, *fields):
        self.events.insert(sum(event[0] <= at for event in self.events), [at, *fields])

    def stop(self, at, reason):
        """Nothing is served after `at`, and both clients are refused. The faults would excuse any loss."""
        self.events = [event for event in self.events if event[0] <= at]
        self.sink = [event for event in self.sink if event[0] <= at]
        self.faults, saved = [(at, at, "perilous", "")], sum(event[1] == "acknowledged" for event in self.events)
        for client, through in enumerate([saved, 0]):
            refusal = {"reason": reason, "saved_through": through, "can_reopen": reason != "closed"}
            self.events.append([at + 0.1, "refused", client, UNREACHABLE | refusal])
        self.events.append([at + 1, "end"])

    def stall(self, start, end):
        for event in self.events:
            if start < event[0] < end and event[1] != "offered":
                event[0] = end


class Checks(unittest.TestCase):
    def setUp(self):
        self.story = Story()

    def verdict(self):
        story = self.story
        verdict = judge_session(NAME, SESSION, story.events, story.sink, story.faults, story.windows)
        self.pauses, self.standings = verdict["pause_ms"], standings([verdict])
        return {line.split(": ")[1] for line in verdict["wrong"] + verdict["late"]}

    def breaks(self, promise):
        self.assertIn(promise, self.verdict())

    def at_turn_50(self, change):
        self.story = Story(lambda app, seen: change(app, seen) or seen if app.turn == 50 else seen)

    def test_a_faultless_story_passes(self):
        self.assertEqual(self.verdict(), set())

    def test_two_hosts_in_one_term(self):
        self.story.events[self.story.find("moved", 1, 2)][4] = 0
        self.breaks("one emitter")

    def test_a_term_that_goes_back(self):
        self.story.tell(4, "moved", 0, 1, 0)
        self.breaks("one emitter")

    def test_clients_that_see_different_histories(self):
        output = self.story.events[self.story.find("output", 1, 9)]
        output[5] = output[5][:-2] + "5a"
        self.breaks("one value")

    def test_an_effect_repeated_with_other_bytes(self):
        self.story.sink.append(self.story.sink[0][:-1] + ["00"])
        self.breaks("one value")

    def test_a_missing_output(self):
        del self.story.events[self.story.find("output", 1, 9)]
        self.breaks("order")

    def test_a_repeated_output(self):
        at = self.story.find("output", 1, 9)
        self.story.events.insert(at, self.story.events[at])
        self.breaks("order")

    def test_a_missing_last_output(self):
        del self.story.events[-2]
        self.breaks("order")

    def test_an_acknowledged_input_that_never_ran(self):
        self.story.events[-1:-1] = [[9, "offered", 1, 1, 0, 0, 9], [9, "acknowledged", 1, 1, 1]]
        self.breaks("kept")

    def test_an_input_that_ran_in_place_of_the_next(self):
        again = {"length": 1, "crc": zlib.crc32(b"4")}
        self.story = Story(lambda _, seen: seen._replace(**again) if seen[1:4] == (model.INPUT, 0, 5) else seen)
        self.breaks("kept")

    def test_an_effect_applied_twice(self):
        self.story.sink.append(self.story.sink[-1])
        self.breaks("effects once")

    def test_an_effect_that_the_app_never_made(self):
        self.story.sink.append([9, "applied", SESSION, self.story.app.made + 1, "00", "00"])
        self.breaks("effects once")

    def test_an_answer_that_the_sink_never_gave(self):
        self.story.sink[1][-1] = "00"
        self.breaks("effects once")

    def test_one_wrong_word_of_state(self):
        self.at_turn_50(lambda app, _: app.state.__setitem__(12345, 0))
        self.breaks("no divergence")

    def test_a_clock_that_goes_back(self):
        self.at_turn_50(lambda _, seen: seen._replace(clock=5))
        self.breaks("no divergence")

    def test_a_refusal_that_takes_back_an_acknowledgement(self):
        self.story.tell(4, "refused", 0, UNREACHABLE)
        self.breaks("honest refusal")

    def test_carrying_on_after_every_disk_is_gone(self):
        self.story.faults = [(1, 1, "fatal", "")]
        self.story.tell(1.01, "refused", 0, UNREACHABLE)
        self.story.tell(1.01, "refused", 1, UNREACHABLE | {"saved_through": 0})
        self.breaks("honest refusal")

    def standing_after(self, reason, promise, spoil):
        self.story = Story()
        self.story.stop(3.01, reason)
        spoil(self.story)
        self.verdict()
        return self.standings[promise]

    def test_what_a_stopped_session_owes(self):
        def one_more_acknowledged(story):
            story.events[-1:-1] = [[3.2, "offered", 1, 1, 0, 0, 3.2], [3.2, "acknowledged", 1, 1, 1]]

        def last_effect_dropped(story):
            answer = max(at for at, event in enumerate(story.events) if event[1] == "output" and is_answer(event))
            del story.events[answer - 1 : -3], story.sink[-2:]
            story.events[-3][3]["saved_through"] = sum(event[1] == "acknowledged" for event in story.events)

        def is_answer(event):
            return model.parse(bytes.fromhex(event[5])).kind == model.ANSWER

        for promise, spoil in [("kept", one_more_acknowledged), ("effects once", last_effect_dropped)]:
            self.assertEqual(self.standing_after("closed", promise, lambda _: None), "kept")
            self.assertEqual(self.standing_after("closed", promise, spoil), "broken")
            for reason in ["unreachable", "suspended"]:
                self.assertEqual(self.standing_after(reason, promise, lambda _: None), "kept")
                self.assertEqual(self.standing_after(reason, promise, spoil), "not tested")

    def test_a_suspension_that_takes_back_an_acknowledgement(self):
        def take_back(story):
            story.events[-3][3]["saved_through"] = 20

        def without_cause(story):
            take_back(story)
            story.faults = [(3, 3, "multiple", "")]

        self.assertEqual(self.standing_after("suspended", "kept", take_back), "not tested")
        self.assertEqual(self.standing_after("suspended", "kept", without_cause), "broken")

    def test_a_promise_without_a_sample_is_not_tested(self):
        self.verdict()
        untested = {promise for promise, standing in self.standings.items() if standing != "kept"}
        self.assertEqual(untested, {"one value", "honest refusal", "abrupt loss", "upgrades"})
        self.story.stop(0, "unreachable")
        self.verdict()
        kept = {promise for promise, standing in self.standings.items() if standing == "kept"}
        self.assertEqual(kept, {"one emitter", "honest refusal"})

    def test_a_long_silence_after_a_fault(self):
        self.story.faults = [(1, 1, "single", "")]
        self.story.stall(1, 3.1)
        self.breaks("abrupt loss")

    def test_only_a_refusal_that_still_stands_excuses_a_silence(self):
        self.story.faults = [(0.1, 0.1, "multiple", ""), (1, 1, "multiple", "")]
        self.story.tell(0.5, "refused", 0, UNREACHABLE)
        self.story.stall(1, 3.1)
        self.assertNotIn("abrupt loss", self.verdict())
        self.story.tell(0.6, "reopened", 0, {})
        self.breaks("abrupt loss")

    def test_a_refusal_is_allowed_only_after_several_faults(self):
        self.story.tell(1.01, "refused", 0, UNREACHABLE)
        self.breaks("refusal is rare")
        self.story.faults = [(1, 1, "single", "")]
        self.breaks("refusal is rare")
        self.story.faults = [(1, 1, "multiple", "")]
        self.assertEqual(self.verdict(), set())

    def test_a_source_that_has_set(self):
        self.story.windows = [(0, 0, 2, 1000), ALWAYS[1]]
        self.breaks("overhead")

    def test_an_input_that_is_never_served(self):
        self.story.tell(1, "offered", 1, 1, 0, 0, 1)
        self.breaks("every input served")

    def test_a_cut_record(self):
        self.story.events.pop()
        self.breaks("record")

    def test_a_pause_is_measured(self):
        self.story.stall(2.99, 3.04)
        self.verdict()
        self.assertAlmostEqual(self.pauses[0], 40)

    def test_the_sinks_hash_is_the_reference_librarys(self):
        self.assertEqual(xxh3_of_16_bytes(bytes(range(16)), 0), 0x8355E3A6F61770DB)
        self.assertEqual(xxh3_of_16_bytes(bytes(range(16)), 2**64 - 5), 0xB43B1C44DD7D0DDB)


if __name__ == "__main__":
    unittest.main()

"""Promises 1 to 7, checked over one session's record and the sink's. Nothing that a host says is used."""

import zlib
from collections import Counter, defaultdict

import model
from effect_keys import EffectKeys

REOPENS = dict.fromkeys(["no_host_in_range", "unreachable", "recovering", "suspended", "too_many_clients", "overloaded"], True)
REOPENS |= dict.fromkeys(["closed", "discarded", "lost", "expired", "fell_behind", "barred", "displaced", "out_of_step"], False)
ADMITS_LOSS = {"lost", "suspended", "barred"}


class Safety:
    def __init__(self, name, session, events, sink_events, pages):
        self.violations, self.repeats = [], 0
        self.offered, self.acknowledged, self.endings = {}, defaultdict(int), {}
        self.saved, self.losses = defaultdict(int), {}
        self.hosts, self.history, self.ran, self.effects = {}, {}, defaultdict(int), []
        # By promise: the observations that could have broken it, and what a refused session still owed at the end.
        self.samples, self.unchecked, self.standing = Counter(), Counter(), {}
        self.follow_clients(events)
        applied = self.follow_sink(session, [event for event in sink_events if event[2:3] == [session]])
        self.rerun(name, pages, applied)
        self.check_the_end(applied)
        self.samples["one value"] = self.repeats

    def fail(self, promise, text):
        self.violations.append((promise, text))

    def follow_clients(self, events):
        terms, expected, values, turns = defaultdict(int), {}, {}, {}
        for _, kind, client, *fields in (event for event in events if event[1] != "end"):
            if kind == "offered":
                self.offered[client, fields[0]] = tuple(fields[1:3])
            elif kind == "open":
                expected[client] = fields[0] + 1
            elif kind == "moved":
                term, host = fields
                if self.hosts.setdefault(term, host) != host:
                    self.fail("one emitter", f"term {term} had hosts {self.hosts[term]} and {host}")
                if term < terms[client]:
                    self.fail("one emitter", f"client {client} went from term {terms[client]} to {term}")
                terms[client] = term
                self.samples["one emitter"] += 1
            elif kind == "acknowledged":
                through, sent = fields
                if not self.acknowledged[client] <= through <= sent:
                    self.fail("kept", f"client {client} had sent {sent} and was acknowledged through {through}")
                self.acknowledged[client] = through
            elif kind == "output":
                number, digest, output = fields
                if number != expected[client]:
                    self.fail("order", f"client {client} got output {number} for {expected[client]}")
                expected[client] = number + 1
                self.samples["order"] += 1
                self.repeats += (client, number) in values
                if values.setdefault((client, number), (digest, output)) != (digest, output):
                    self.fail("one value", f"client {client}'s output {number} changed")
                report = model.parse(bytes.fromhex(output))
                if turns.setdefault(client, report.turn - number) != report.turn - number:
                    self.fail("order", f"client {client}'s output {number} is of turn {report.turn}")
                    turns[client] = report.turn - number
                if self.history.setdefault(report.turn, report) != report:
                    self.fail("one value", f"turn {report.turn} was reported in two ways")
            elif kind == "refused":
                self.check_refusal(client, fields[0])
            elif kind == "reopened":
                self.standing.pop(client, None)
            elif kind == "error":
                self.fail("honest refusal", f"client {client} was told {fields[0]}")
        self.last_turns = {client: offset + expected[client] - 1 for client, offset in turns.items()}

    def check_refusal(self, client, refusal):
        reason, saved = refusal["reason"], refusal["saved_through"]
        self.standing[client] = reason
        self.saved[client] = max(self.saved[client], saved)
        self.samples["honest refusal"] += 1
        if REOPENS.get(reason) != refusal["can_reopen"] or not refusal["message"]:
            self.fail("honest refusal", f"client {client} was told {refusal}")
        is_short = saved < self.acknowledged[client]
        if is_short and reason in ADMITS_LOSS:
            self.losses[client] = self.acknowledged[client] - saved
        elif is_short or saved and (client, saved) not in self.offered:
            self.fail("honest refusal", f"{refusal} after acknowledging {self.acknowledged[client]}")
        if not refusal["can_reopen"]:
            self.endings[client] = reason

    def follow_sink(self, session, events):
        self.requested, applied, keys = {}, [], EffectKeys()
        for _, kind, _, number, *fields in events:
            if kind == "request":
                key, _, body = fields
                self.repeats += number in self.requested
                if not keys.admit(session, number, key):
                    self.fail("effects once", f"effect {number} came with the key {key}")
                if self.requested.setdefault(number, body) != body:
                    self.fail("one value", f"effect {number} came with two bodies")
            else:
                applied.append([bytes.fromhex(field) for field in fields])
                if number != len(applied):
                    self.fail("effects once", f"effect {number} was applied in place {len(applied)}")
        return applied

    def rerun(self, name, pages, applied):
        unmoved, clock, joined = model.Model(name.encode(), pages), 0, set()
        for turn in range(1, len(self.history) + 1):
            if not (seen := self.history.get(turn)):
                return self.fail("order", f"no client saw turn {turn}")
            self.samples["no divergence"] += 1
            if (due := unmoved.run(seen)) != seen:
                return self.fail("no divergence", f"saw {seen} for {due}")
            if seen.clock < clock or seen.kind == model.TIMER and seen.clock < seen.number:
                self.fail("no divergence", f"turn {turn}'s clock went back, or its timer was early")
            clock = seen.clock
            if seen.kind in (model.INPUT, model.FINAL):
                self.ran[seen.who] += 1
                if self.offered.get((seen.who, self.ran[seen.who])) != (seen.length, seen.crc):
                    return self.fail("kept", f"turn {turn} is not client {seen.who}'s input {self.ran[seen.who]}")
            elif seen.kind == model.ANSWER:
                given = applied[seen.number - 1 : seen.number]
                answers = [(200, seen.answered, zlib.crc32(answer)) for _, answer in given]
                if answers != [(seen.who, seen.number, seen.crc)]:
                    self.fail("effects once", f"turn {turn} is not the sink's answer to effect {seen.answered}")
            elif seen.kind == model.JOINED:
                if seen.who in joined:
                    self.fail("no divergence", f"client {seen.who} joined twice")
                joined.add(seen.who)
            if seen.effect > 0:
                self.effects.append(model.effect_body(seen))
        for number, ((body, _), made) in enumerate(zip(applied, self.effects), 1):
            if body != made:
                self.fail("effects once", f"the sink's effect {number} is not the one that the app made")

    def check_the_end(self, applied):
        """A served or closed session must have delivered everything. A refused one may still hold some of it."""
        last = self.history.get(len(self.history))
        self.finished = bool(last and last.state_crc)
        has_delivered = self.finished or any(it in ("closed", "discarded") for it in self.standing.values())
        # After a violation the rerun stops short, and what it then lacks says nothing more.
        can_judge = has_delivered and not self.violations

        def owes(promise, count, text):
            if count > 0 and can_judge:
                self.fail(promise, text)
            elif count > 0:
                self.unchecked[promise] += count

        if self.finished and not self.violations and set(self.last_turns.values()) != {last.turn}:
            self.fail("order", f"the clients stopped at turns {self.last_turns} of {last.turn}")
        for client in {*self.acknowledged, *self.saved}:
            through, ran = max(self.acknowledged[client], self.saved[client]), self.ran[client]
            self.samples["kept"] += min(through, ran)
            owes("kept", through - ran, f"client {client}'s inputs {ran + 1} to {through} never ran")
        made, answered = len(self.effects), last.answered if last else 0
        self.samples["effects once"] = min(made, len(applied))
        missing = abs(made - len(applied)) or (made - answered) * self.finished
        owes("effects once", missing, f"{made} made, {len(applied)} applied, {answered} answered")

"""Promises 8 to 12, as one client lived them. The times include this program's own, and the machine's mood."""

import bisect
import statistics

import model
from deployment import in_range

BOUND_S, FAULT_SHADOW_S, RANGE_SLACK_S = 2, 5, 0.25


class Service:
    """`faults` are (start, end, severity, what)."""

    def __init__(self, client, events, faults, windows):
        self.late, self.client, self.faults = [], client, faults
        self.due, self.refusals, self.reopenings, self.moves = [], [], [], []
        acknowledged, receipts, source, term, strayed = [], [], None, 0, False
        for at, kind, _, *fields in (event for event in events if event[2:3] == [client]):
            if kind == "offered":
                self.due.append(fields[3])
            elif kind == "acknowledged":
                acknowledged += [at] * (fields[0] - len(acknowledged))
                if source not in in_range(windows, at, RANGE_SLACK_S) and not strayed:
                    strayed = True
                    self.late.append(("overhead", f"host {source} answered out of range at {at:.2f}"))
            elif kind == "output":
                report = model.parse(bytes.fromhex(fields[2]))
                if report.kind in (model.INPUT, model.FINAL) and report.who == client:
                    receipts += [at] * (report.number - len(receipts))
            elif kind == "moved":
                if term and fields[0] > term and fields[1] != source:
                    self.moves.append(at)
                term, source = fields
            elif kind == "refused":
                self.refusals.append((at, fields[0]["reason"]))
            elif kind == "reopened":
                self.reopenings.append(at)
        self.served = list(map(max, acknowledged, receipts))
        self.latencies = [served - due for served, due in zip(self.served, self.due)]
        self.resumes = self.time_resumes()
        self.check_refusals()
        self.pauses = [pause for at in self.moves if (pause := self.pause(at)) is not None]

    def faults_near(self, at):
        return [fault for fault in self.faults if fault[0] <= at + 0.5 and at <= fault[1] + FAULT_SHADOW_S]

    def is_refused(self, at):
        refused = max((when for when, _ in self.refusals if when < at), default=None)
        return refused is not None and not any(refused <= when < at for when in self.reopenings)

    def time_resumes(self):
        """How long after each fault a new input was served or a refusal was given."""
        resumes = []
        for start, _, severity, what in self.faults:
            # The signal or the rule takes a moment to land, and inputs served meanwhile prove nothing.
            first = bisect.bisect(self.due, start + 0.1)
            if what == f"kill terminal {self.client}" or first == len(self.due):
                continue
            if self.is_refused(start):
                continue
            told = [at for at, _ in self.refusals if at > start]
            resumes.append(min(self.served[first : first + 1] + told[:1] + [float("inf")]) - start)
            if resumes[-1] > BOUND_S:
                self.late.append(("abrupt loss", f"client {self.client}: {resumes[-1]:.2f} s after {what}"))
        return resumes

    def check_refusals(self):
        for at, reason in self.refusals:
            earlier = [fault for fault in self.faults if fault[0] <= at]
            if all(severity == "single" for _, _, severity, _ in self.faults_near(at)):
                cause = f"{at - earlier[-1][0]:.2f} s after {earlier[-1][3]}" if earlier else "without a fault"
                self.late.append(("refusal is rare", f"client {self.client}: {reason} {cause}"))

    def pause(self, at):
        marks = [bisect.bisect(self.due, at + offset) for offset in (-2.5, -0.5, 0.5)]
        before, span = self.latencies[marks[0] : marks[1]], self.latencies[marks[1] : marks[2]]
        if before and span and not self.faults_near(at):
            return max(span) - statistics.median(before)

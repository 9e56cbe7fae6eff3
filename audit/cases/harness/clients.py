"""The audit's client, on a thread of its own, so that it carries on while a case runs commands and faults."""

import math
import random
import threading
import time

import client as audit

from .outcomes import SET_UP_S, need, wait

STEP_S = 0.002


class Record:
    """The audit's record, in memory: each event is a time, a kind and that kind's fields."""

    def __init__(self):
        self.events = []

    def add(self, kind, *fields):
        self.events.append([time.time(), kind, *fields])

    def of(self, *kinds, since=0):
        return [event for event in self.events[:] if event[1] in kinds and event[0] >= since]


class Client(audit.Client):
    """Hold `lock` to change any of the audit client's own fields."""

    def __init__(self, number, token, terminal, is_away=False):
        super().__init__(number, token, terminal, Record())
        self.lock, self.is_away, self.draw = threading.RLock(), is_away, random.Random(number)
        self.rate, self.payload, self.due = 0, None, 0
        # A stream leaves out the inputs that fall due while so many are unacknowledged.
        self.most_waiting = math.inf
        threading.Thread(target=self.keep_stepping, daemon=True).start()

    def keep_stepping(self):
        while True:
            with self.lock:
                is_active = not self.is_away and not self.ending
                if is_active:
                    while self.rate and self.due < time.time():
                        if self.offered - self.acknowledged < self.most_waiting:
                            self.offer(self.payload or self.draw.randbytes(80), self.due)
                        self.due += 1 / self.rate
                    self.step()
            time.sleep(STEP_S if is_active else 0.05)

    def stream(self, rate, payload=None):
        """From now on, offers inputs on a fixed schedule whatever happens. By default they are 80 random bytes."""
        with self.lock:
            self.rate, self.payload, self.due = rate, payload, time.time()

    def send(self, *payloads):
        with self.lock:
            for payload in payloads:
                self.offer(payload, time.time())

    def is_served(self, seconds, *payloads):
        """Whether these inputs, or else the next of its stream or a greeting, are acknowledged within so long."""
        with self.lock:
            is_streaming = self.rate and not payloads
            if not is_streaming:
                self.send(*payloads or [b"hello"])
            last = self.offered + bool(is_streaming)
        wait(lambda: self.acknowledged >= last or self.ending, seconds, STEP_S)
        return self.acknowledged >= last

    def must_be_served(self, *payloads):
        """The same, as a step of the set-up."""
        need(self.is_served(SET_UP_S, *payloads), f"client {self.number} was not served: {self}")

    def answer_to(self, seconds, *payloads):
        """For an app that answers each input once: the answer to the last, or None if it does not come in time."""
        self.send(*payloads)
        is_answered = lambda: self.acknowledged == self.offered == self.output_count
        wait(lambda: is_answered() or self.ending, seconds, STEP_S)
        with self.lock:
            return self.last_output if is_answered() else None

    def must_be_answered(self, *payloads):
        return need(self.answer_to(SET_UP_S, *payloads), f"client {self.number} had no answer: {self}")

    def leave(self):
        with self.lock:
            self.is_away = True
            self.disconnect("left", 0)

    def come_back(self):
        with self.lock:
            self.is_away, self.due = False, time.time()

    def resume_from(self, acknowledged: int, latest: list) -> None:
        """For a client that is away: comes back as one that had got so far, with its latest output's number and digest."""
        self.served, self.acknowledged, self.offered = True, acknowledged, acknowledged
        self.latest = self.confirmed = tuple(latest)
        self.come_back()

    def reconnect(self):
        with self.lock:
            self.disconnect("the link broke", 0)

    @property
    def output_count(self):
        return self.latest[0]

    def outputs(self):
        """In order, and each once."""
        by_number = {number: body for _, _, _, number, _, body in self.record.of("output")}
        return [bytes.fromhex(by_number[number]) for number in sorted(by_number)]

    def refusals(self, since=0):
        return [told["reason"] for *_, told in self.record.of("refused", since=since)]

    def __str__(self):
        return (
            f"{self.acknowledged} of {self.offered} inputs acknowledged, {self.output_count} outputs, "
            f"last refusals {self.refusals()[-3:]}, ending {self.ending}"
        )

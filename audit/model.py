"""The app of app/witness.c again, in Python: the session as it would have run had it never moved."""

import struct
import zlib
from array import array
from collections import namedtuple

JOINED, INPUT, TIMER, ANSWER, FINAL, UPGRADED = range(1, 7)
FINAL_INPUT = b"audit: final"
PAGE_WORDS, FIRST_PAGES, GROW_EVERY, TICK_NS = 8192, 128, 4096, 20_000_000
MOST_UNANSWERED, TOO_MANY = 256, -2
MASK = 2**64 - 1

LAYOUT = struct.Struct("<10Qq4Q")
Report = namedtuple(
    "Report", "turn kind who number length crc clock wall random probe effect made answered state_crc digest"
)


def parse(output):
    return Report._make(LAYOUT.unpack(output))


def effect_body(report):
    return struct.pack("<QQ", report.turn, report.digest)


def mix(total, value):
    total = (total ^ value) * 0x9E3779B97F4A7C15 & MASK
    return total ^ total >> 29


class Model:
    def __init__(self, arguments, pages=FIRST_PAGES):
        self.digest = zlib.crc32(arguments)
        counts = range(self.digest, self.digest + pages * PAGE_WORDS)
        self.state = array("Q", (count * 0xD6E8FEB86659FD93 & MASK for count in counts))
        self.turn = self.made = self.answered = self.deadline = self.ticks = self.state_crc = self.edition = 0
        self.level, self.finished = 0.0, False

    def run(self, seen):
        """The report that must follow from `seen`'s event and host-call results. The rest is ignored."""
        self.turn += 1
        self.finished |= seen.kind == FINAL
        self.answered += seen.kind == ANSWER
        self.ticks += seen.kind == TIMER
        self.edition = seen.who if seen.kind == UPGRADED else self.edition
        number = self.deadline if seen.kind == TIMER else seen.number
        state = self.state
        if self.turn % GROW_EVERY == 0:
            state.frombytes(bytes(PAGE_WORDS * 8))

        digest = mix(self.digest, seen.kind | seen.who << 8 | seen.crc << 32)
        digest = mix(digest, number + seen.clock + seen.wall + seen.random + seen.probe + self.edition & MASK)
        self.level = self.level * 0.999 + (digest >> 40) / 3.0
        digest = mix(digest, state[digest % len(state)] + int(self.level) & MASK)
        self.digest = state[(digest >> 7) % len(state)] = digest

        is_due = self.ticks % 5 == 0 if seen.kind == TIMER else seen.kind == INPUT and seen.crc % 251 == 1
        effect = self.make_effect() if is_due and not self.finished else 0
        if not self.finished and (seen.kind == TIMER or self.turn == 1):
            self.deadline = seen.clock + TICK_NS
        if seen.kind == FINAL:
            self.state_crc = 1 << 32 | zlib.crc32(state)
        return seen._replace(
            turn=self.turn, number=number, effect=effect, made=self.made, answered=self.answered,
            state_crc=self.state_crc, digest=digest,
        )

    def make_effect(self):
        if self.made - self.answered >= MOST_UNANSWERED:
            return TOO_MANY
        self.made += 1
        return self.made

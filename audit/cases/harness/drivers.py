"""Clients of the terminal's protocol, each behind a small program that speaks the lines in ../clients/README.md."""

import os
import shlex
import subprocess
from base64 import b64decode, b64encode
from collections.abc import Callable, Sequence

from . import builds, machine
from .headset import in_background
from .outcomes import demand, wait

Command = Callable[[], list[str]]

DRIVERS: dict[str, Command] = {
    "javascript": lambda: ["node", "--no-warnings", "--experimental-websocket", str(machine.FILES / "client_driver.mjs")],
    "csharp": lambda: ["mono", str(builds.csharp_driver())],
}
if OTHER := os.environ.get("STATITE_CLIENT"):
    DRIVERS = {"other": lambda: shlex.split(OTHER)}


def outputs_for(payload: bytes) -> list[bytes]:
    """What files/mirror.wat answers."""
    if payload.startswith(b"B"):
        return [bytes(60_000)] * payload[1]
    return [] if payload[:1] in (b"T", b"V") else [payload if payload.startswith(b"R") else payload[:64]]


class Driver:
    def __init__(self, command: Command, addresses: Sequence[str], token: str, *flags: str) -> None:
        self.lines: list[list[str]] = []
        self.sent: list[bytes] = []
        words = [*command(), ",".join(addresses), token, *flags]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        machine.programs.append(self.process)
        in_background(self.listen)

    def listen(self) -> None:
        for line in self.process.stdout or ():
            self.lines.append(line.rstrip("\n").split(" "))

    def tell(self, *words: object) -> None:
        print(*(b64encode(it).decode() if isinstance(it, bytes) else it for it in words), file=self.process.stdin)

    def send(self, *payloads: bytes) -> None:
        for payload in payloads:
            self.sent.append(payload)
            self.tell("send", payload)

    def said(self, kind: str) -> list[list[str]]:
        return [line[1:] for line in self.lines[:] if line[0] == kind]

    def numbers(self, kind: str) -> list[int]:
        return [int(words[0]) for words in self.said(kind)]

    def outputs(self) -> list[bytes]:
        return [b64decode(words[1]) for words in self.said("output")]

    def acknowledged(self) -> int:
        return max(self.numbers("acknowledged"), default=0)

    def must(self, condition: Callable[[], object], what: str, seconds: float = 60) -> None:
        is_met = wait(condition, seconds, 0.05)
        endings = self.said("refused")[-3:] + self.said("ended")
        demand(is_met, f"it did not {what}: {self.acknowledged()} acknowledged, {len(self.said('output'))} outputs, {endings}")

    def must_catch_up(self) -> None:
        """For a client that has sent only ordinary inputs: each has run once, and each output has come once and in order."""
        expected = [output for payload in self.sent for output in outputs_for(payload)]
        is_done = lambda: self.acknowledged() >= len(self.sent) and len(self.said("output")) >= len(expected)
        self.must(lambda: is_done() or self.said("ended"), "catch up")
        demand(not self.said("ended"), f"it ended: {self.said('ended')}")
        demand(self.numbers("sent") == list(range(1, len(self.sent) + 1)), "its inputs are not numbered 1, 2, 3 and so on")
        acknowledged = self.numbers("acknowledged")
        demand(acknowledged == sorted(acknowledged) and acknowledged[-1] == len(self.sent), "its acknowledgements are wrong")
        demand(self.numbers("output") == list(range(1, len(expected) + 1)), "an output is missing, repeated or out of order")
        demand(self.outputs() == expected, "an output has other bytes than the app sent")

"""A client that has the addresses of both stations, and changes between them as docs/terminal-protocol.md says."""

import time
from typing import Any

from client import Client
from record import Record

Address = tuple[str, int]
SILENT_FOR_S, UNANSWERED_MS, UNREACHABLE_AFTER_S, REFUSED_FOR_S = 0.8, 450, 1.8, 3.6


class StationClient(Client):
    def __init__(self, number: int, token: str, stations: list[Address], record: Record) -> None:
        super().__init__(number, token, stations[number % 2], record)
        self.stations, self.changed_at, self.is_served_here = stations, time.time(), False
        self.seal: str | None = None
        self.served_at: float | None = None

    def step(self) -> None:
        """The next station begins its wait afresh, so a client that has left one must report the outage itself."""
        is_overdue = self.served_at and time.time() - self.served_at > UNREACHABLE_AFTER_S
        if is_overdue and self.inputs and not self.is_served_here and not self.refusal:
            told = {"reason": "unreachable", "message": "no station serves", "saved_through": self.acknowledged}
            self.on_control({"type": "refused", "can_reopen": True, **told})
        super().step()

    def roam(self, terminal: Address) -> None:
        """It has no use for terminals."""

    def disconnect(self, why: str, for_s: float) -> None:
        super().disconnect(why, for_s)
        self.terminal = self.stations[1 - self.stations.index(self.terminal)]
        self.changed_at, self.is_served_here = time.time(), False

    def transmit(self, now: float) -> None:
        if self.is_served_here and now - self.heard_at > SILENT_FOR_S:
            raise TimeoutError("the station is silent")
        if self.refusal in ("unreachable", "no_host_in_range") and now - self.changed_at > REFUSED_FOR_S:
            raise TimeoutError("the station reaches no host")
        super().transmit(now)

    def say(self, **message: Any) -> None:
        if message.get("resume") and self.seal:
            message["resume"]["seal"] = self.seal
        super().say(**message)

    def on_control(self, message: dict[str, Any]) -> None:
        self.seal = message.get("seal", self.seal)
        super().on_control(message)
        if message["type"] == "acknowledged":
            self.is_served_here, self.served_at = True, time.time()
            if self.refusal:
                self.on_control({"type": "reopened"})
        elif self.is_served_here and (message.get("unanswered_ms") or 0) >= UNANSWERED_MS:
            raise TimeoutError("the station is not answered")

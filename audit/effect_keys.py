"""What docs/outside-service.md promises of an effect's `Idempotency-Key`."""

import re


class EffectKeys:
    def __init__(self) -> None:
        self.first: dict[tuple[str, int], str] = {}

    def admit(self, session: str, number: int, key: str) -> bool:
        """Whether the key has the documented form, and is the one that this effect first came with."""
        has_form = re.fullmatch(rf"{re.escape(session)}/{number}(/[1-9][0-9]*)?", key) is not None
        return has_form and self.first.setdefault((session, number), key) == key

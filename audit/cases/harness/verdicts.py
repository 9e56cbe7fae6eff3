"""What a case's outcome means for the run."""

from collections import namedtuple

# `passes` is None for a case that decides nothing.
Verdict = namedtuple("Verdict", "passes label text")


def judge(kind, text, expected=None, advisory=None):
    """`kind` is "kept", "broken" or "error". `expected` and `advisory` are the case's marks."""
    if advisory:
        seen = {"kept": "kept its demand", "broken": "broke its demand", "error": "gave no answer"}[kind]
        return Verdict(None, "advisory", f"{seen}, which decides nothing as {advisory}. {text}")
    if kind == "error":
        return Verdict(False, "FAILED", text)
    if expected is None:
        return Verdict(True, "ok", text) if kind == "kept" else Verdict(False, "FAILED", text)
    if kind == "kept":
        return Verdict(False, "FAILED", f"it passes now, so remove its `@expected_to_fail`. {text}")
    if expected not in text:
        return Verdict(False, "FAILED", f"it is expected to fail with `{expected}`, and not with: {text}")
    return Verdict(True, "open", text)

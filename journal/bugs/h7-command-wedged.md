Open. **H7: one input wedged a command for good**, if the program reached its failing part only in a later turn. That is fixed unless the failing part is on the same line as the long one.

## How it showed
Found by the independent review of `171906a`.

`command_wedged_by_unread_input.py` sends `dump` and `quit` in one input. The first turn ends at 1 MiB of output and is committed. Every later turn exited, however often the session was resumed.

## Cause
A failed turn is undone and its event is dropped, but `quit` had come with an earlier event. It was not even in the host's buffer any more: the C library had read both lines at once.

## Fix
A read now returns one line of text, as from a terminal, so later lines stay with the host. A line that is left over from an earlier turn gets a turn of its own, while new inputs wait unacknowledged. If that turn fails,
that line alone is dropped, and the session is suspended with the reason (`membrane/src/command/stdin.rs`). This covers input that came during a sleep too.

**Still open:** one line that sleeps, or prints over 1 MiB, and then exits or traps. The program has read all of it in a committed turn, so no state is left from which it could do anything else. Its data cannot be reached again.
A fix needs a way back to the program's last read, on every copy: the old contents of each page written since then, kept as part of the session's state. That has not been tried.

## Cost
One more turn for each line that is left over. An image's header has two more fields for a command.

## Tests
`wasm_toolchain_a_line_that_fails_in_a_later_turn_is_dropped_and_no_other_is`, in `membrane/tests/commands.rs`. The script now prints that the program answers again.
`wasm_toolchain_one_line_that_prints_for_two_turns_and_then_exits_is_survived` shows what is open, and is expected to fail.

## Attacks
The first script was run on a release build, and the program answered again. By reading, a program that polls between sleeps still gets the lines that are left over, and a zero byte among them
makes them count as one line, so that the open case applies to them all. No fix for the open case was tried.

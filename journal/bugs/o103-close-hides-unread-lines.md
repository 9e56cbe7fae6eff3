Fixed. **O103: a command's client was told `closed` while the program had yet to read lines that had been acknowledged.**

## How it showed
Found by a tester of the clients.

20 lines were acknowledged while the program slept over the first. The session was closed and deleted with none of them answered or reported.

## Cause
[O46](o46-close-hides-an-unfinished-input.md) looks at the inputs that an app has said are unfinished, and a command says nothing.

## Fix
When the close is logged, each copy asks its app whether it is in the middle of its input. A command is if it has any left to read, or is sleeping or writing. Every client then counts as having an unfinished input, and is told `discarded`, since all share one stream.

## Cost
A command that ticks for ever, or polls with a timeout, always ends its clients with `discarded`. It cannot be told from one that is still working on a line.

## Tests
`audit/cases/closing/close_hides_unread_lines.py` failed without the fix. Its control demands `closed` of a program that has answered every line.

## Attacks
A tester restored a busy command from saves made by its close and during it. It answered the waiting lines, and its own close then said `closed`. So did that of an idle program that polls with no timeout, and a close in the middle of a long reply said `discarded`.

Fixed. **O940: `statite dev APP < inputs.txt` misread a file that was saved on Windows.**

Found by the tester of apps and SDKs. Each input kept its `\r`, and the first a byte-order mark, so `logbook` knew none of the commands.

## Cause
Lines were split at `\n` only.

## Fix
A reactor's lines lose both. A command reads a stream, and gets the bytes as they are, as it would from a shell.

## Cost
None.

## Tests
`audit/cases/run O940`.

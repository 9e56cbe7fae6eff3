Open. **R62: after a read error has passed on two of its hosts, a session waits for an operator to accept a loss, although every log is whole again.** Nothing is lost.

## How it showed
Found by the cases of [R54](r54-passing-read-error.md), which needed no operator until they met the fix of [R56](r56-emptied-log-passes-for-old.md).

## Cause
A start that finds records missing gives its disk a new identity, and answers with the former one only until its next restart. The records are taken back at that very restart, so the census sees two new disks.

## Fix
None has been tried. A host that takes back all of a kept log could answer with the identity that its disk had then, which would have to be kept with that log.

## Cost
None yet.

## Tests
`without_an_operator` in `audit/cases/read_error_passes.py` is expected to fail.

## Attacks
None yet.

Fixed. **O1100: a repeated `close --force` said "closed" while most of the crew was frozen and kept the session.**

Found by an independent tester of the operator's tools, in 2 runs of 2, beside a control that passes. No input was acknowledged afterwards.

## Cause
The first attempt had deleted the session on the host that answered, and one station had its close. So the repeat found neither a holder nor an open record, and took the session for one that had been deleted.
It did not look at the crew, and never recorded `Discarded`, which has the other hosts delete it.

## Fix
Unless a tombstone shows that a log committed the close, the repeat records `Discarded`, names the silent hosts of the last crew, and exits with 1 if they are a majority.

## Cost
`close --force` of a session that closed in order also exits with 1 while all of its last crew are silent. `closed` is then true in `--json`.

## Test
`audit/cases/run repeated_forced_close_says_closed`.

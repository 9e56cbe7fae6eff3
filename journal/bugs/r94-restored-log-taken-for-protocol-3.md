Fixed. **R94: a restore that a power cut interrupted exited with 0, and its session waited for an operator "because h0, h1, h2 have new disks".** No disk was new, and nothing was lost. The fix of [R65](r65-earlier-logs-go-by-dates.md) brought this in.

## How it showed
Found by a tester of the operator's tools. The founders were restarted while the first source was loading the saved state.

## Cause
A log that had started, owned its state and named no disks was taken for one of protocol 3, to which every disk of this build is new. A restored log has started from the first. It was made the owner while its recovery was unconfirmed, and such a source logs no disks.

## Fix
A log that has a recorded owner, and has had no client, input, effect or upgrade, counts as one that has never served (`Ledger::is_as_restored`). It goes by the dates of disks, as a new session's does.

## Cost
So does such a log that a build of protocol 3 has written.

## Tests
`audit/cases/saves/power_cut_during_a_restore.py` failed twice in two runs, with "the session waits for an operator". It passes in any case if the state has loaded before the cut.
`a_restored_log_that_has_served_nobody_is_not_taken_for_an_earlier_builds` fails without the fix.

## Attacks
A tester cut the power at five times from 0 to 0.4 s after the founding, and again once the restore had exited. Each restore exited with 0, and its session served. No disk was emptied or put back.

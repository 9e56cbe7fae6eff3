Fixed. **R77: after an accepted loss, a voter's host that came back in a power cut with its disk of the lost history left the session recovering for good.** `session resume` was refused. Nothing was lost.

## How it showed
Found by a tester of the fix of [R60](r60-lost-history-returns.md), whose cases bring the lost history back on a host outside the crew. It needs that history to have the higher term.

## Cause
A recovery took the log with the highest term for the best, and waited for its host to re-form the crew. That host re-formed its own, which the others declined. Only a running crew could move beyond its term.

## Fix
A recovery counts a log that its crew has given up as an empty disk, and so too a host that is live in such a crew (`node/recovery.rs`). It stands without that host, which joins as in R60 once the crew runs.

## Cost
None.

## Tests
`on_the_host_of_a_voter` and `and_is_recovered_there_first` in `audit/cases/recovery/lost_history_returns.py` failed with "one old disk stops the session".

## Attacks
Fresh simulator seeds, plain and harsh. By reading, two such disks leave one log, so the session is lost as with two empty ones, and can be saved from the third.
If the given-up history had been closed, its tombstone on that host deleted the session: [R82](r82-given-up-close-deletes-the-crew.md).

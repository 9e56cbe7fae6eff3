Fixed. **R84: old disks brought back a session that was closed, and it acknowledged inputs. When a voter's tombstone returned, those inputs were deleted.**

## How it showed
Found by a tester of the fix of [R73](r73-voter-returns-with-more.md), which listed it as a cost. The crew serves at all only through [R19](r19-unseen-rollback.md).

## Cause
A recovery took a voter's tombstone for the end of the session, although the log had commits that came after the close and that the close knew nothing of.
Before R73's fix the crew served on until its next recovery, and was deleted then.

## Fix
A committed close that knows nothing of the crew's confirmed recovery counts as an empty disk, as [R82](r82-given-up-close-deletes-the-crew.md)'s does (`Crew::has_outlived_close`). The census then holds the session for an operator.
The tombstone of a close by force still ends it, which is what is left of R82.

## Cost
Such a session stays until an operator closes or resumes it.

## Tests
`what_it_acknowledged_meanwhile` in `audit/cases/recovery/voter_returns_with_more.py`, which found the session deleted without the fix. It can now be saved.

## Attacks
A tester ran its case again on real hosts after the second fix of R82, and then cut the power once more. The session was kept, and waited for an operator.

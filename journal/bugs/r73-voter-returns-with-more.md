Open. **R73: a crew from old disks serves on after a voter's real disk has come back with more.** That disk may hold acknowledged inputs, or the session's close.

## How it showed
Found by a tester of the fix of [O49](o49-restart-ends-a-download.md), on three real hosts. It is older than that fix.

Two hosts were given old disks and the third an empty one, and a client that had seen nothing later confirmed the log, as in [R19](r19-unseen-rollback.md). The third then got its real disk back.
The crew stopped, was recovered and confirmed again, and acknowledged another input. With the close on that disk, `session show` said `closed` meanwhile. If the disk is back before the first confirmation, the session waits.

## Cause
The disk contradicts the crew, which counts on the next census to hold it for an operator. But `Rivals::found_by` leaves out the voters, since their logs were weighed when the crew was re-formed.
That goes by position, and the old log has the later term from its first recovery.

## Fix
None has been tried yet. The census should count a voter whose commits are of another history, or whose tombstone has the log's totals.

## Cost
None.

## Tests
Expected to fail: `with_more_inputs`, `with_the_close` and `with_a_tombstone` in `audit/cases/voter_returns_with_more.py`.

## Attacks
None yet.

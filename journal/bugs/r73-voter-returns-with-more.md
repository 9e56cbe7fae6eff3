Fixed. **R73: a crew from old disks served on after a voter's real disk had come back with more.** That disk held acknowledged inputs, or the session's close.

## How it showed
Found by a tester of the fix of [O49](o49-restart-ends-a-download.md), on three real hosts. It is older than that fix.

Two hosts were given old disks and the third an empty one, and a client that had seen nothing later confirmed the log, as in [R19](r19-unseen-rollback.md). The third then got its real disk back.
The crew stopped, was recovered and confirmed again, and acknowledged another input. With the close on that disk, `session show` said `closed` meanwhile. If the disk is back before the first confirmation, the session waits.

## Cause
The disk contradicts the crew, which counts on the next census to hold it for an operator. But `Rivals::found_by` left out the voters, since their logs were weighed when the crew was re-formed.
That goes by position, and the old log has the later term from its first recovery.
A tombstone contradicted nothing, since it shows only where its crew began.

## Fix
The census counts any host that shows a commit which the recovered log lacks, voter or not. The session then waits for an operator.

A tombstone that has the log's totals is such proof against a crew whose confirmed recovery it does not list (`Crew::has_lost_close`), unless an operator has accepted a loss that it does not know of. Its host declines to join that crew.

## Cost
A crew that a voter's tombstone stops waits for an operator. At first it was deleted ([R84](r84-tombstone-deletes-a-revived-crew.md)).
If the voter has the close and not yet a tombstone, the session shows as `closed` and keeps its data until `session close --force`.

## Tests
`with_more_inputs`, `with_the_close` and `with_a_tombstone` in `audit/cases/recovery/voter_returns_with_more.py`. All three fail without the fix.

## Attacks
A tombstone came back on a host that had been drained from the crew. The crew served on until its next recovery, which kept all of its data and waited for an operator. After `resume --accept-loss` it was not stopped again.
By reading, `has_lost_close` holds only against a crew that has been recovered, and a close that was committed in a history without that recovery.
After an accepted loss, a voter's tombstone deleted the crew ([R82](r82-given-up-close-deletes-the-crew.md)), and another host's ended its client ([R83](r83-given-up-close-ends-clients.md)).

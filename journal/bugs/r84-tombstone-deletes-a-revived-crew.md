Open. **R84: old disks bring back a session that was closed, and it acknowledges inputs. When a voter's tombstone returns, those inputs are deleted.**

## How it showed
Found by a tester of the fix of [R73](r73-voter-returns-with-more.md), which lists it as a cost. The crew serves at all only through [R19](r19-unseen-rollback.md).

## Cause
A recovery takes a voter's tombstone for the end of the session, although the log has commits that came after the close and that the close knew nothing of.
Before R73's fix the crew served on until its next recovery, and was deleted then.

## Fix
None has been tried. Left to try: keep such a log and hold the session for an operator, as when the tombstone is on a host outside the crew.

## Cost
None.

## Tests
Expected to fail: `what_it_acknowledged_meanwhile` in `audit/cases/voter_returns_with_more.py`.

## Attacks
None, since there is no fix.

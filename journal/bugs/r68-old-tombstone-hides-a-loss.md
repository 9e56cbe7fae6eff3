Open. **R68: hosts whose logs have lost their ends vouch for a former crew, if what is left has a tombstone from an earlier stay of the session.** It serves without acknowledged inputs.
This is [R56](r56-emptied-log-passes-for-old.md) by another route.

## How it showed
Found by reading, and shown by a tester of the fix of R56.

A session moved from hosts 0 to 2 to hosts 3 to 5, back, and there again. Their logs were cut short, to before its second stay, and each host reported that its end was missing. The former crew got old disks, and served.
Without the first stay it waited for an operator.

## Cause
A disk that has lost records [still counts as the old one](r62-restored-logs-count-as-new-disks.md) for a session that it has kept, because the session's records say what they may lack. A tombstone does not say that.

## Fix
None has been tried. The old identity could count only for the voters, whose logs the recovery has weighed.

## Cost
None yet.

## Tests
`from_an_earlier_stay` in `audit/cases/old_tombstone_hides_a_loss.py` is expected to fail.

## Attacks
None yet.

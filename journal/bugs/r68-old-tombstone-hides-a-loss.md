Fixed. **R68: hosts whose logs had lost their ends vouched for a former crew, if what was left had a tombstone from an earlier stay of the session.** It served without acknowledged inputs.
This is [R56](r56-emptied-log-passes-for-old.md) by another route.

## How it showed
Found by reading, and shown by a tester of the fix of R56.

A session moved from hosts 0 to 2 to hosts 3 to 5, back, and there again. Their logs were cut short, to before its second stay, and each host reported that its end was missing. The former crew got old disks, and served.
Without the first stay it waited for an operator.

## Cause
A disk that had lost records [still counted as the old one](r62-restored-logs-count-as-new-disks.md) for a session that it had kept, because the session's records say what they may lack. A tombstone does not say that.

## Fix
No host speaks for its own damaged disk any more. The source of the first recovery logs the new identities of the voters whose logs that recovery has weighed (`Pipeline::log_disks`), and of no others.

## Cost
See [R62](r62-restored-logs-count-as-new-disks.md).

## Tests
`from_an_earlier_stay` in `audit/cases/closing/old_tombstone_hides_a_loss.py` failed with "the former crew serves".

## Attacks
The cases of R2, R22, R54 and R62 still reopen as they did. `a_former_crew_does_not_come_to_know_new_disks_by_moving_to_them_or_being_recovered_again` makes the damaged hosts voters of a second recovery.

Fixed. **R62: after a read error has passed on two of its hosts, a session waited for an operator to accept a loss, although every log was whole again.** Nothing was lost.

## How it showed
Found by the cases of [R54](r54-passing-read-error.md), which needed no operator until they met the fix of [R56](r56-emptied-log-passes-for-old.md).

## Cause
A start that finds records missing gives its disk a new identity, and answered with the former one only until its next restart. The records are taken back at that very restart, so the census saw two new disks.

## Fix
Nothing is remembered any more. A loss changes only half of a disk's identity, and the other half is enough for a session of which the host still has a tombstone or a log from before the recovery.

## Cost
None. A host that holds nothing of the session still counts as new after a take-back.

## Tests
`without_an_operator` in `audit/cases/read_error_passes.py` failed with "waits for an operator". `disks_that_have_lost_records_still_speak_for_a_session_that_they_have_kept` has the rule.

## Attacks
A former crew must not pass the test by sending such hosts its own log. `a_former_crew_does_not_come_to_know_new_disks_by_moving_to_them_or_being_recovered_again` tries that.
By reading, it can still do so if its app has long turns or its source lacks memory, since a newcomer's log then starts at a stored base. Two hosts of a later crew must have lost all record of the session to damage, and both be invited.

Fixed. **R62: after a read error has passed on two of its hosts, a session waited for an operator to accept a loss, although every log was whole again.** Nothing was lost.

## How it showed
Found by the cases of [R54](r54-passing-read-error.md), which needed no operator until they met the fix of [R56](r56-emptied-log-passes-for-old.md).

## Cause
A start that finds records missing gives its disk a new identity, and answered with the former one only until its next restart. The records are taken back at that very restart, so the census saw two new disks.

## Fix
A loss changes only half of a disk's identity. The source of a recovery logs the new identities of that recovery's own voters if the other half is as before, since it has allowed for what their logs may lack.

The first attempt let any host count that still had a record of the session. That was [R68](r68-old-tombstone-hides-a-loss.md).

## Cost
Other hosts still count as new after a take-back. So do voters that are found damaged only after the crew has changed, or been recovered a second time, without a confirmation.

## Tests
`without_an_operator` in `audit/cases/disks/read_error_passes.py` failed with "waits for an operator". `disks_that_have_lost_records_still_speak_for_a_session_that_they_have_kept` has the rule.

## Attacks
A former crew must not pass the test by sending such hosts its own log. `a_former_crew_does_not_come_to_know_new_disks_by_moving_to_them_or_being_recovered_again` tries that.

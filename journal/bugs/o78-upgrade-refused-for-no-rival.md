Fixed. **O78: an upgrade soon after a restart was refused with "another upgrade has been tried meanwhile"**, though nobody had tried one.

## How it showed
Found by a tester of an earlier fix.

One operator upgraded a session again and again while its source was killed or frozen, and 2 of 13 upgrades were refused so. Restarting every host after three slow upgrades shows it too.

## Cause
The operator numbers an upgrade from the source's count of them. A source that was still replaying its log gave the count so far, so the new upgrade got the number of an old one.

## Fix
A source gives no count until it has replayed its log and every upgrade in it is committed. The operator already waits for one.

## Cost
An upgrade that is asked for while another is logged and not yet committed now follows it, and is not refused.

## Tests
`audit/cases/upgrades/upgrade_after_a_restart.py` failed without the fix.

## Attacks
None beyond the simulator's, whose operators race each other's upgrades under faults.

A tester read each use of the count. A request keeps its number once it is sent, and an operator that gets no count asks again until its time is up.

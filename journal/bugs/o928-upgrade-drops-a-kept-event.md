Fixed. **O928: upgrading a suspended session and resuming it dropped the joining or answer that was kept for a retry.**

Found by the tester of apps and SDKs.

## Cause
The upgrade reset all of the state of unfinished work, which had the event's only copy.

## Fix
Kept events pass to the new version, with or without `statite_retry`. A kept timer is dropped only with all the others, when the new version is not granted timers.
A revision on the tape keeps earlier upgrades as they ran.

## Cost
None is known.

## Tests
`audit/cases/run O928`.

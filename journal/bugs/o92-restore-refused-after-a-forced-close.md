Open. **O92: after a forced close without a source, a save with unanswered effects is refused although none was rejected.** Nothing is lost. The fix of [R43](r43-restore-repeats-a-rejected-effect.md) brought this in.

## How it showed
Found by the check of `55f4e69`, in seeds 717006, 717050 and 717051 of `audit/everything.py`. Every host was up, so the advice to try again could not help. `--accept-doubtful-effects` gets past it.

## Cause
Only a confirmed log, or the tombstone that its source leaves, says which effects were rejected. A forced close without a source leaves neither.

## Fix
None has been tried. Going on without the flag would bring back R43, in which the service applies effects out of order, and that is worse.
Left to try: ask the service for its position, since a rejection can do harm only once a later effect has been applied.

## Cost
None.

## Tests
Expected to fail: `never_called_before_a_forced_close_without_a_source` in `audit/cases/unlogged_rejection_disputes_recovery.py`.

## Attacks
None, since there is no fix.

Fixed, where the site has stations. **O92: after a forced close without a source, a save with unanswered effects was refused although none was rejected.** Nothing was lost. The fix of [R43](r43-restore-repeats-a-rejected-effect.md) brought this in.

## How it showed
Found by the check of `55f4e69`, in seeds 717006, 717050 and 717051 of `audit/everything.py`. Every host was up, so the advice to try again could not help. `--accept-doubtful-effects` gets past it.

## Cause
Only a confirmed log, or the tombstone that its source leaves, says which effects were rejected. A forced close without a source leaves neither.

## First fix
A rejection does harm only once a later effect has been applied. So if the saved session has ended like that, `restore` has a host ask the service for its position (`cli/src/commands/session/uncalled_effects.rs`).
It goes on if the service has applied just the effects that the save has had answered with success. It asks again in a later term, so that a call which is still on its way is rejected.

**That left open:** the service keeps no position, does not answer, or has applied one of the unanswered effects. The flag is also needed if another session has owned the state since, or was closed like that.
The story `restores` in `audit/stories.py` keeps its service down until the restore is done, so it can still meet this.

- Without a position, the hosts cannot tell a session that had no rejection from one whose disks were put back to before it had one. Going on in both is R43, which is worse.
- A position that includes unanswered effects proves too little. An app that makes an effect again after its rejection leaves the same count and digest as if the first had been applied.

## Cost
One more call of an operator's. An earlier build refuses it, and the flag is then needed as before.

## Tests
`never_called_before_a_forced_close_without_a_source` in `audit/cases/recovery/unlogged_rejection_disputes_recovery.py` failed with "the restore was refused" without the fix. It now also demands that the effects are delivered in order.
`rejected_before_a_forced_close_without_a_source` is still refused.

These still failed: `never_called_by_a_service_that_keeps_no_position`.

## Attacks
A tester broke the first form. A session that was restored from a later save had a later effect applied under its own id, and the rejected one was then called. So the service's word now counts only if no other session has owned the state.
`later_effect_was_made_by_a_copy` is that case, and failed before.
That tester's case held on the second form, also with the copy vouched for or closed by force. So did a service that hung, and refused restores that raised the service's term beside a suspended copy. The changed case demands more than before.
A second tester read the changed cases, and agrees.

## With stations
A source calls no effect after a rejected one until one of its [stations](../endings-at-stations.md) has that effect's number. So a restore knows that there was none, whatever the service keeps. The question to the service is deleted.
Without stations, or if one of them was emptied after the close, the flag is needed. `never_called_by_a_service_that_keeps_no_position` passes, and the other cases are unchanged.

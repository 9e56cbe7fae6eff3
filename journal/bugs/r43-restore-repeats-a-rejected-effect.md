Open. **R43: a restored session calls an effect that was rejected after the save, so the service can apply it after later ones.** It is fixed where the original can tell the restore of the rejection, as after `close --save`.

## How it showed

Found by a tester of the fix of [R28](r28-unlogged-rejection-disputes-recovery.md). It is older than that fix.

A session with five unanswered effects was closed with `--save`. During the close a gateway answered effect 2 with 500, and the other four got through. After the restore the service had applied 1, 3, 4, 5, 2.
The same happens if a suspended session is saved before the rejection, and then restored. No effect is applied twice, and a service that repeats its own rejections by their keys is not affected.

## Cause

A rejection is noted in the original's log, and a restored session knows only the notes in its save. A close saves as soon as turns have stopped, and goes on calling the service afterwards.

## Fix

The ledger keeps the last 256 rejections, which is as many effects as can be unanswered, and 4 KiB of their bodies (`ledger/past_rejections.rs`). They are part of the progress that a restore already asks
the original's hosts or tombstones for. The restore puts those that its save awaits into the new session's first base, so the app is given them and the effects are not called.
If a body was not kept, the app is given 502 with the status in its text, as for an answer that is too long. If a rejection that the save may lack has been forgotten, the restore is refused, unless `--accept-doubtful-effects` is given.

Another save at the end of a close was not tried, since it does nothing for an earlier save. Saving only after the last answer would let a service that is down prevent the save.

**Still open,** with what is left to try:

- Another session that was restored from the same state got the rejection. Only the original is asked. The restore could ask every earlier owner, and match their effects by key.
- The original has no confirmed log or tombstone within reach, as after a forced close without a source. The restore says that it cannot know what followed the save, and goes on. It could refuse every such save that has an unanswered effect.
- A suspended original gets the rejection after the restore has asked, since both then call the service. The original would have to stop calling once it has given up the state, which [O6](o6-restore-shuts-original-out.md) must be weighed against.

The last two were found by reading, and have no test of their own.

## Cost

A field in the ledger and one in a tombstone's progress, of up to about 7 KiB, and of two bytes if nothing was rejected. An app can be given 502 in place of a long rejection.
A save with unanswered effects needs a flag once the original has had more than 256 further rejections.

## Tests

In the case `unlogged_rejection_disputes_recovery`, `rejected_after_the_save` and `rejected_after_an_earlier_save` found effect 2 applied after 5 without the fix. `rejected_before_the_save` is their control.
The limits have unit tests in `past_rejections.rs`. `rejected_in_another_restored_session` is expected to fail.

## Attacks

Only its author has tried to break the fix, and found what is listed as open.

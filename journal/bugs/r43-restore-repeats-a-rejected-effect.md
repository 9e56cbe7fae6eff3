Open. **R43: a restored session calls an effect that was rejected after the save, so the service can apply it after later ones.**

## How it showed

Found by a tester of the fix of [R28](r28-unlogged-rejection-disputes-recovery.md). It is older than that fix.

A session with five unanswered effects was closed with `--save`. During the close a gateway answered effect 2 with 500, and the other four got through. After the restore the service had applied 1, 3, 4, 5, 2.
The same happens if a suspended session is saved before the rejection, and then restored. No effect is applied twice, and a service that repeats its own rejections by their keys is not affected.

## Cause

A rejection is noted in the original's log, and a restored session knows only the notes in its save. A close saves as soon as turns have stopped, and goes on calling the service afterwards.

## Fix

None has been tried, for lack of time. These are left to try:

- Count a rejection as a change that needs another save, as an input is. `close --save` would then have to replace the save that it has just made. An earlier save would still show the bug.
- Keep the original's rejections in its tombstone, and have a restore ask for them, or refuse if it cannot.

Saving only after the last answer is not enough, since a service that is down would then prevent the save.

## Cost

None.

## Tests

`rejected_after_the_save`, in the case `unlogged_rejection_disputes_recovery`, is expected to fail. `rejected_before_the_save` is its control.

## Attacks

There is no fix to attack.

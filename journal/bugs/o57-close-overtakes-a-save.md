Fixed. **O57: a plain close that began while a save was still copying deleted the inputs acknowledged meanwhile.** Both commands exited with 0, and the save was called confirmed.

## How it showed

Found by a tester of the operator's tools. With a state of 250 MiB and 500 inputs a second, 119 acknowledged inputs were gone. It needs no fault.

## Cause

The session was told of a save only after the copying, as in [O2](o2-documented-restore-loses-inputs.md), and a session that had closed by then counted as having logged it.
A save that was killed just after its copying was likewise unknown to its session.

## Fix

Before it copies anything, `session save` has the session log a save that holds nothing, or has the hosts remember that if there is no confirmed source. A close then keeps the session as `unsaved` until the save has said how far it goes.
If the session is closed all the same, by a flag or because the close came first, the save says that it may lack inputs and exits with 1. That last check was only read.

## Cost

One more entry for a first save. After a save that has failed while copying, a close needs `--save` or `--discard-unsaved`.

## Tests

`while_it_copies` in `audit/cases/closing/close_overtakes_a_save.py`, which failed as above without the fix.

## Attacks

A tester found [O80](o80-failed-save-ends-a-close.md). Overlapping saves, and a close that commits while the save is announced, were only read, with nothing found.

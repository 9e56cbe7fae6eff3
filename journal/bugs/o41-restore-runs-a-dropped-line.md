Fixed. **O41: a restore ran the line that had suspended a WASI command, although it had been dropped.**

## How it showed

Found by a tester of the operator's tools.

The restored copy was suspended at once, where a resumed original carried on.

## Cause

To set back the count of answers, the restore used the function that undoes a failure for `statite replay`. That also brings back a dropped line.

## Fix

The restore has a function of its own, `Wasm::leave_session`.

## Cost

None.

## Tests

Case `restore_runs_a_dropped_line`. Without the fix: `it is suspended`.

## Attacks

The first case was run again, and the bug did not show. A tester restored a JavaScript app that a failed answer had suspended, and one whose answer failed only after the restore. Both retried it in steps, and the other inputs finished. The failed input was not reported, which is [O46](o46-close-hides-an-unfinished-input.md).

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

The first case was run again, and the bug did not show. Nobody else has attacked the fix.

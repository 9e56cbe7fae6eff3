Fixed. **O40: a restored app that held its inputs for an answer was given one before that answer.**

## How it showed

Found by a tester of the operator's tools.

The answer came during the close, and before the save.

## Cause

An answer that is logged during a close was discarded as if its turn had failed, which ends a hold. The restore asked for the answer again, but did not put the hold back.

## Fix

Discarding such an answer changes nothing but the count of answers.

## Cost

None.

## Tests

Case `restore_ends_a_hold`. Without the fix: `the app was given an input while it held its inputs`.

## Attacks

The first case was run again, and the bug did not show. A tester closed and restored a JavaScript app 25 times, with answers that came during the close. Every input was handled once.

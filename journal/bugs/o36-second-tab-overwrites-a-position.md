Fixed. **O36: a second tab of the headset page overwrote the first one's saved position,** with its unacknowledged inputs.

## How it showed

Found by a tester of the clients and connectors.

By reading. The next page with that token was then refused as `out_of_step`.

## Cause

Every tab stored its position when it was left, even one that had opened a used token afresh and been refused.

## Fix

A position that was never served replaces no other.

## Cost

None.

## Tests

"a second tab that is refused leaves the first one's position alone", in `headset/test/page.test.js`.

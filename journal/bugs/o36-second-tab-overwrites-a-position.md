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

## Attacks

A tester left one tab, carried on in a second, left that, and pressed Back in the first. Chromium restored it from its cache, and as it reloaded it stored its old position over the newer one, which ended in `out_of_step`.
A page now stores its position only once, and one that has been turned away replaces no other. See "a tab that returns from the browser's cache…".

Fixed. **O2802: the headset page refused a renewed token of the same client, and its waiting inputs never arrived.**

Found by a model, in Chromium. The position was stored under the token's end, which a renewal changes. [O2660](o2660-page-mixes-up-api-tokens.md) has the fix.
The test is "a renewed token carries on as the same client", in `headset/test/page.test.js`.

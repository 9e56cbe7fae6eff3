Fixed. **O2803: the headset page dropped new inputs once 5,000 were waiting, while it said that inputs were kept.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** `Headset.send` returned in silence at that limit, which is what `localStorage` has room for.
- **Fix.** The notice names the limit, and the page counts what it drops. That includes the inputs that were waiting at a final refusal.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2803 test/notices.test.js

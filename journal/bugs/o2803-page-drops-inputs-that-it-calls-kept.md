Open. **O2803: the headset page drops new inputs once 5,000 are waiting, while it says that inputs are kept.** They were never acknowledged.

- **Trigger.** Stop the terminal for 75 s.
- **Cause.** `Headset.send` in `headset/src/page.ts` returns in silence at `MOST_WAITING`, which is what `localStorage` has room for.
- **Suggested fix.** Count the dropped inputs, and show the count.

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2803 test/open-bugs.test.js

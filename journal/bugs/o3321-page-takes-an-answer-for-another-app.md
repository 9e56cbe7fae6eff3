Open. **O3321: the headset page leaves a session of the maintenance app, saying that it is "of another app", if a service's answer comes before the first overlay.**

Found by a model, in Chromium. [O2808's fix](o2808-page-takes-any-token.md) brought it in. The release has no such check.

- **Promise.** The page is for sessions of the reference app, and [can join afresh](o2801-crashed-tab-is-refused-for-good.md) after its tab has crashed.
- **Trigger.** The app makes effects, which it does only if it is given arguments, as the lab does. The page joins afresh, so it gets no welcome, and the outputs that were never confirmed come again. It showed in three runs of three, and in none with no effects.
- **Cause.** `parse` in `headset/src/maintenance.ts` demands that bytes 2 and 3 are zero. They are `Head::status`, which is the HTTP status in every output of the kind `Answered`.
- **Suggested fix,** not tried. In `parse`, and in `headset/public/maintenance.js`, replace `view.getUint16(2) !== 0` by `(view.getUint16(2) !== 0 && view.getUint8(0) !== Kind.Answered)`.

The test needs a browser, so it is kept as text.

    cp journal/checks/o3321-page-takes-an-answer-for-another-app.txt headset/test/o3321.test.js
    cd headset && node --test test/o3321.test.js

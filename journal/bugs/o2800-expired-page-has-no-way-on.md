Fixed. **O2800: the headset page had no way on once its client had expired.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** It never joined afresh, although the library could.
- **Fix.** After `expired`, `fell_behind` or `out_of_step` it offers a button. It does not join by itself, since outputs and waiting inputs are then lost, and another tab would be displaced.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2800 test/notices.test.js

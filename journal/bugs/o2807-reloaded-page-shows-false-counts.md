Fixed. **O2807: a headset page that was reloaded while it could not be served showed "Inputs saved 0", and after a close inputs "on their way" that would never go.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** The counts began at 0 whatever the position, and changed only at an acknowledgement.
- **Fix.** They begin at the position, and take `saved_through` from a refusal. A page that has ended shows no input as on its way.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2807 test/notices.test.js

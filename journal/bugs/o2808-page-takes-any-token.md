Fixed. **O2808: the headset page wrote its telemetry into another app's session, and had no way back from a cut token.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** It hid the form and began to send as soon as the address had a token. The terminal does not say which app a session runs.
- **Fix.** It sends nothing until it has had the reference app's welcome or one of its overlays, and leaves at an output of another shape. The form comes back then, and when the terminal turns the page away. The other app still sees the client join.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2808 test/notices.test.js

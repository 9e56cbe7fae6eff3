Open. **O2808: the headset page writes its telemetry into another app's session, and has no way back from a cut token.** That app gets inputs that mean nothing to it.

- **Trigger.** Give the page a token of another app's session, or a token that is cut short.
- **Cause.** `headset/src/page.ts` hides the form and starts sending as soon as the address has a token. It never learns which app the session runs.
- **Suggested fix.** Keep the form until the session has opened. Send nothing to an app that is not the reference app.

Found by a model, which used the page in Chromium at `58693543`. The test covers only the cut token.

    cd headset && node --test --test-name-pattern O2808 test/open-bugs.test.js

Open. **O2800: the headset page has no way on once its client has expired.** It says "It cannot reopen for this client", although the library's `{afresh: true}` works.

- **Trigger.** Set `client_expiry = "15s"`, join, and come back after 25 s.
- **Cause.** `headset/src/page.ts` never joins afresh.
- **Suggested fix.** Say what was missed, and offer to join afresh.

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2800 test/open-bugs.test.js

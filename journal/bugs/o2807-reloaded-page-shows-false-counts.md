Open. **O2807: a headset page that is reloaded while it cannot be served shows "Inputs saved 0".** After a close it also shows inputs "on their way" that will never go.

- **Trigger.** Reload during an outage, or after a close.
- **Cause.** `counts` in `headset/src/page.ts` starts at 0 whatever the position, and changes only at an acknowledgement.
- **Suggested fix.** Start from the position, and take `saved_through` from a refusal.

Found by a model, which used the page in Chromium at `58693543`. The test covers only the count of saved inputs after a close.

    cd headset && node --test --test-name-pattern O2807 test/open-bugs.test.js

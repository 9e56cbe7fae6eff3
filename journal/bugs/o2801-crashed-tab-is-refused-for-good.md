Open. **O2801: after its tab has crashed, the headset page is refused for good.** It says "saved through number 0", with 12,000 inputs saved.

- **Trigger.** Join, crash the tab, and open the address again.
- **Cause.** `takePosition` in `headset/src/page.ts` deletes the position, and only `pagehide` writes it. An old position would reuse numbers.
- **Suggested fix.** Offer to join afresh, as for [O2800](o2800-expired-page-has-no-way-on.md).

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2801 test/open-bugs.test.js

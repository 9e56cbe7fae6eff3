Fixed. **O2801: after its tab had crashed, the headset page was refused for good, and said "saved through number 0".**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** Only `pagehide` stores the position, since an old one would reuse numbers.
- **Fix.** It offers to join afresh, as for [O2800](o2800-expired-page-has-no-way-on.md), and gives no number while it is out of step.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2801 test/notices.test.js

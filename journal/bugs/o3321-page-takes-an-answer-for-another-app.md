Fixed. **O3321: the headset page left a session of the maintenance app, saying that it was "of another app", if a service's answer came before the first overlay.**

Found by a model, in Chromium. [O2808's fix](o2808-page-takes-any-token.md) brought it in. It took an app that makes effects, and a page that joined afresh and so got no welcome.

- **Cause.** `parse` demanded that bytes 2 and 3 of an output are zero. In an answer they are its HTTP status.
- **Fix.** An answer may have any status. It costs nothing.

    cd headset && node --test --test-name-pattern O3321 test/notices.test.js

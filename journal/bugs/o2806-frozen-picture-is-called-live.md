Fixed. **O2806: the expert's page showed a frozen picture as "Live" after the technician had left.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** The status followed only the page's own client.
- **Fix.** After 3 s without a frame it says that the camera has stopped, until the next frame.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2806 test/notices.test.js

Open. **O2806: the expert's page shows a frozen picture as "Live" after the technician has left.** Nothing says that the picture is old.

- **Trigger.** Join in both roles, and leave as the technician.
- **Cause.** The status follows only the page's own client. Nothing times the frames.
- **Suggested fix.** Say that the camera has stopped when no frame has come for some seconds.

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2806 test/open-bugs.test.js

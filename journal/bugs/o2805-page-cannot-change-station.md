Open. **O2805: the headset page does not carry on at a site's other station.** It is refused until its own station returns, and the other station's page refuses the token.

- **Trigger.** Open the page at one station, and kill that station.
- **Cause.** The page dials only the address that served it. Its position is in that origin's `localStorage`, which the other station's page cannot read.
- **Suggested fix.** Give the page both stations' addresses. The library takes several.

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2805 test/open-bugs.test.js

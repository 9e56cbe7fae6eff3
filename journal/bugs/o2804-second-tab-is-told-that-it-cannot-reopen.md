Fixed. **O2804: a second tab with the same token was told "It cannot reopen", although it could once the first had been closed.**

Found by a model, which used the page in Chromium at `58693543`.

- **Cause.** The page had one text for every refusal that ends a client.
- **Fix.** For `out_of_step` it names both ways on: close the other tab and reload, or join afresh. A Web Lock could tell which applies, but needs TLS and would not see another device.

The test is in `headset/test/notices.test.js`.

    cd headset && node --test --test-name-pattern O2804 test/notices.test.js

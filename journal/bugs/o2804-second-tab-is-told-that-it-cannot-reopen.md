Open. **O2804: a second tab with the same token is told "It cannot reopen", which is false.** It can, once the first tab has been closed.

- **Trigger.** Open one token in two tabs.
- **Cause.** The first tab has taken the position, so the second starts without one and is `out_of_step`. The page has one text for every refusal that ends a client.
- **Suggested fix.** Hold a Web Lock for the client, and say that another tab has it.

Found by a model, which used the page in Chromium at `58693543`.

    cd headset && node --test --test-name-pattern O2804 test/open-bugs.test.js

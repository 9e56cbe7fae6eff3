Open. **T2668: a JavaScript client that uses live data cannot connect over TLS at 48 kbit/s, because its own probes fill the link.** It opened about 225 connections in 25 s. Without tracks it is served in 1 s. It got through at 64 kbit/s. This was under Node.js, and no browser was tried.

- **Trigger.** A slow link with TLS, and no fault.
- **Cause.** `probeWhileHanging` in `headset/src/client.ts` takes a dial of over 80 ms for a hung one, and sends a `HEAD` request every 80 to 100 ms. Over TLS each is a whole handshake.
- **Suggested fix.** Have at most two probes under way, and back off. Do not probe until a dial has taken clearly longer than the last that worked.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2668

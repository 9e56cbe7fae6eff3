Fixed. **T2668: a JavaScript client that used live data could not connect over TLS at 48 kbit/s, because its own probes filled the link.** It opened about 225 connections in 25 s.

Found by a model, on real processes at `58693543`. It took no fault.

- **Cause.** Any dial of over 80 ms was taken for a hung one, and a `HEAD` request was sent every 80 to 100 ms. Over TLS each is a whole handshake.
- **Fix.** It probes only after the link has fallen silent, and once a dial over TLS has taken twice as long as the last that worked. Probes are as far apart, and after 12 s their pause grows to 3 s. [The design](../dialling.md) has the options.
- **Cost.** The end of an outage that has lasted 20 s is seen only within 3 s. It was 0.1 s. A client that has never connected does not probe, and waits up to 7.2 s as others do.

    audit/cases/run T2668
    cd headset && node --test test/slow-links.test.js

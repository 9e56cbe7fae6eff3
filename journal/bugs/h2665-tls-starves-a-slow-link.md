Fixed. **H2665: over TLS, a headset on a link of 48 or 64 kbit/s never got an output of 60 kB, or anything after it.** It reported `unreachable`, and dialled again every 2 s for ever.

Found by a model, on real processes at `58693543`. It took no fault.

- **Cause.** rustls was given all of an output's 2 KiB parts together, and made records of 16 KiB. Nothing of a record can be read until it is whole, which took 2.7 s. `moved` shared the first. A client's wait for that never grew, since `opened` set it back to 1.8 s.
- **Fix.** Records have at most 1,400 bytes. In both clients the wait for `moved` is now the wait for an output, and grows also when the other station takes over. That helps behind a proxy that makes large records, but [not on a link that all connections share](t3390-large-records-on-a-shared-link.md). [The design](../dialling.md) has the options.
- **Cost.** 1.6% more bytes in large outputs over TLS.

    audit/cases/run H2665 any_client
    cd headset && node --test test/slow-links.test.js

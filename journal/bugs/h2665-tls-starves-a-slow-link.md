Open. **H2665: over TLS, a headset on a link of 48 or 64 kbit/s never gets an output of 60 kB, or anything after it.** It reports `unreachable`, and dials again every 2 s for ever. Without TLS the output takes 10 s. The manual promises no false silence down to about 24 kbit/s.

- **Trigger.** A slow link, and no fault.
- **Cause.** `Stream::write` in `crates/http/src/stream.rs` gives rustls all the 2 KiB parts together, which makes records of 16 KiB. A headset can read nothing of a record until it is whole, which takes 2.7 s at 48 kbit/s. By reading, `moved` shares the first record, and a client waits only 1.8 s for that (`allowedOpening`).
- **Suggested fix.** Set `max_fragment_size` to about 2 KiB in `crates/http/src/tls.rs`. Let a client's wait grow when a connection falls silent after `opened`, since a proxy that ends TLS makes large records too.

Found by a model, on real processes at `58693543`.

    audit/cases/run H2665

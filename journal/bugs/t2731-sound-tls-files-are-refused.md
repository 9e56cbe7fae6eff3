Open. **T2731: a station does not start with some sound certificates and keys, and names no cure.** OpenSSL takes them all.

- **Trigger.** A P-256 key without its public half, as Java's keytool writes it, or a critical `certificatePolicies`. P-521, explicit parameters, a compressed point, an exponent of 3 and X.509 version 1 were each refused once too.
- **Cause.** `read` in `crates/http/src/tls.rs` passes on the limits of ring and webpki, and their messages.
- **Suggested fix.** Say which kinds are taken, and how to convert a key. Serve a certificate that webpki cannot parse, with a warning.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2731

Fixed. **T2731: a station did not start with some sound certificates and keys, and named no cure.**

Found by a model, on real processes at `58693543`. It took a P-256 key without its public half, as Java's keytool writes it, or a critical `certificatePolicies`.

- **Cause.** ring takes such a key only with its public half. And rustls compared the key with the certificate by way of webpki, which judges a certificate as a caller would.
- **Fix.** The public half is taken from the certificate, and ring checks that it fits. Of a certificate only the names, dates and key are read, with `yasna`, which was already built for `rcgen`.
- **Left alone.** ring cannot sign with P-521, an exponent of 3, or for a certificate with a compressed point or explicit parameters. The error now lists the kinds that work, with a command that makes one.
- **Cost.** None.

    audit/cases/run T2731

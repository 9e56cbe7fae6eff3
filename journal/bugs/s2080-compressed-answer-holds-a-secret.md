Fixed. **S2080: an app is given a service's secret, if the server repeats it in a compressed body and sends many headers.** [Such a body](../../docs/services.md#secrets) is meant to be withheld.

- **Trigger.** `Content-Encoding` comes after 64 other headers, or after 16 KiB of them. An app can bring that about with a server that repeats a request's headers.
- **Harm.** The app can unpack the secret, and it is then in logs and saves. An app that means no harm gets a body that it cannot read, with no header or mark to say why.
- **Cause.** `host/src/service/trim.rs` treats that header as one that only the app reads, and drops it when there is no room. `named.rs` looks for it afterwards.
- **Fix.** The trimmer notes that any such header was there, and says so in one of its own, which needs no room and which no server can send.

Found by reading.

    audit/cases/run S2080

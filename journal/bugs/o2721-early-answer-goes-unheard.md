Fixed. **O2721: a server's early answer to a large call is not read, and the app is told that the outcome is unknown.** A Node.js server answers 413 after 1 MB, stops reading, and keeps the connection. The host stays in its write until the deadline. The unknown outcome then holds later calls.

- **Trigger.** A body that is larger than the sockets' buffers, and a server that answers before it has read it all.
- **Cause.** `HeardOut::transmit_output` in `crates/host/src/service/early_answer.rs` turns to reading only once a write has failed.
- **Fix.** [The connection](../one-transport.md) reads while it waits to write, and stops writing once an answer with a status of 300 or more [is complete](t3440-early-refusal-never-ends.md). Effects use it too.
- **Cost.** None seen. After an early success the body is still sent whole, so a server that says 200 and then never reads leaves the call unknown at its deadline, as before. To stop there could tell the app that a body was stored which never arrived.
- **Tests.** `an_early_refusal_is_heard_although_the_server_neither_reads_on_nor_hangs_up` and `neither_an_early_success_nor_an_interim_answer_cuts_the_body_short`, both also over TLS, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2721

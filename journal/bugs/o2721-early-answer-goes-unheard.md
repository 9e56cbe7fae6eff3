Open. **O2721: a server's early answer to a large call is not read, and the app is told that the outcome is unknown.** A Node.js server answers 413 after 1 MB, stops reading, and keeps the connection. The host stays in its write until the deadline. The unknown outcome then holds later calls.

- **Trigger.** A body that is larger than the sockets' buffers, and a server that answers before it has read it all.
- **Cause.** `HeardOut::transmit_output` in `crates/host/src/service/early_answer.rs` turns to reading only once a write has failed.
- **Suggested fix.** Wait until the socket is writable or readable, and stop writing at a final status. The same loop would fix [T2725](t2725-stalled-upload-outlasts-its-deadline.md).

Found by a model, on real processes at `58693543`.

    audit/cases/run O2721

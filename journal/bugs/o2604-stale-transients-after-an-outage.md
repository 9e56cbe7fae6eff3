Open. **O2604: after an outage, a watcher is given transient outputs that are as old as the outage.** After a cut of 6 s it got 13 overlays of that age, and could not tell them from fresh ones. The manual says that one is dropped after 0.4 s.

- **Trigger.** A cut of the links between a site and the sky.
- **Cause.** `Watcher::emit` and `fill_datagram` in `crates/protocol/src/source/watcher.rs` apply the lifetime only to `waiting`. Pieces in `unreported` are repeated at any age.
- **Suggested fix.** Begin a new stream once the oldest unreported piece has had no report for the lifetime. Clients accept one already.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2604

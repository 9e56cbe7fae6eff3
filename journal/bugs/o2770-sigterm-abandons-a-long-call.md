Open. **O2770: SIGTERM turns a call that takes over 60 s into an unknown one.** The host exits with 0 after 60 s, although a drain should wait up to 5 minutes for a call. The unknown outcome holds later calls.

- **Trigger.** Stopping a source during a slow call, as an upgrade of the cluster does.
- **Cause.** `Stopper` in `host/src/host.rs` applies `drain_time` to open requests too.
- **Suggested fix.** Go on waiting for an open request after `drain_time`, and raise the example unit's limit to match.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2770

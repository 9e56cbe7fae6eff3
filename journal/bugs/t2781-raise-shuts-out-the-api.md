Open. **T2781: `cluster raise` shuts out a server of the HTTP API that runs the old build, which then blames a healthy station.** Every request gets 503, even to revoke a lost headset. A creation says that a station does not answer, and advises revoking it.

- **Trigger.** Raising the version before the API's servers are upgraded.
- **Cause.** `require_current` in `crates/net/src/version.rs` counts the API as part of the cluster, and `Unready::ask` in `raise.rs` asks only hosts and stations. A creation turns `OwnBuildOutdated` into the error for a silent station.
- **Suggested fix.** Have hosts name the old servers that have called lately, so that `raise` can refuse. Report a rejection before a station's silence.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2781

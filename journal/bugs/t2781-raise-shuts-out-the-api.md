Partly fixed. **T2781: `cluster raise` shuts out a server of the HTTP API that runs the old build, which then blames a healthy station.** Every request gets 503, even to revoke a lost headset. A creation says that a station does not answer, and advises revoking it.

- **Trigger.** Raising the version before the API's servers are upgraded.
- **Cause.** `require_current` in `crates/net/src/version.rs` counts the API as part of the cluster, and `Unready::ask` in `raise.rs` asks only hosts and stations. A creation turns `OwnBuildOutdated` into the error for a silent station.
- **Fixed so far.** A server that hosts refuse as too old now says so in each failure, and blames no station. That helps from this build on, since the released one cannot be changed.
- **Left.** `raise` is not refused. An idle server has no connection, so hosts know only of those that have called since their own restart, and cannot tell whether such a server has been upgraded since. Serving the old version, as for clients, needs every answer in both forms.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2781

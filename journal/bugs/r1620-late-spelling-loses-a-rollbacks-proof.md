Fixed. **R1620: a position that proves a rollback is thrown away if a later request with another spelling is late, and old disks serve.**

- **Promise.** docs/outside-service.md: if the service's answer has more than the log, the session stops.
- **Trigger.** Hosts and stations are all put back. A cache has a position from before the lost effect. The request with a query gets the true one at once, with another term than the request's. A request with a percent-encoded path then takes over 5 s.
- **Harm.** The session serves without an acknowledged input and its applied effect.
- **Cause.** `position` in `host/src/service/uncached.rs` keeps the query's answer until the spellings have ended. After 5 s, `Effects::on_answer` lets the cached position stand. The last fix of H918 brought this in.
- **Runs.** Every run. The build before that fix is `disputed` in every run.

Found by the tester of the fixes to apps and effects.

    audit/cases/run late_spelling_loses_a_rollbacks_proof

## Fix
[The change](h918-cached-position-disputes-a-recovery.md) was undone, so that bug is open again. The case has not been run since.

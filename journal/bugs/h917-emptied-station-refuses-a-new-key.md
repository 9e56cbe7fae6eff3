Open. **H917: After the cluster's key is replaced, a station with an empty disk does not start.**

**Promise.** Q30 (a station can be started on an empty, old or damaged disk), Q22. changing-a-cluster.md: "the file in `/etc/statite` need not be kept current. So does a station";
its steps give stations only a new credential.

**Trigger.** Replace the key by the documented steps. At any later time a station loses its disk.

**Harm.** The station exits with 2 (and says why). Until somebody copies the cluster file to it, every recovery at the site waits, and `create` and `restore` are refused. No data is lost.
A host in the same position "rejoins by itself, whatever its disk and its cluster file".

**Cause.** `crates/station/src/lib.rs:53` checks the credential against the old file's key. Hosts use `with_issuer_installed` (`crates/host/src/configuration/mod.rs`).

**Runs.** 5 of 5. Control: 0 of 4.

**Fix to try.** Let a station believe its own credential's issuer, as a host does.

Found by the tester of the operator's tools.

## Test
`audit/cases/run emptied_station_refuses_a_new_key`. Line numbers above are those of `193c9407`.

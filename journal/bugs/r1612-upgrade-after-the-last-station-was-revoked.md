Open. **R1612: if a site's highest-numbered station was revoked under `193c9407`, the upgrade stops even the sessions that were created later.**

- **Promise.** A recovery waits only if the session has not served since a revocation. CHANGELOG.md does warn that such a site may meet this wait.
- **Trigger.** The earlier release revokes farm/3 of three, and then creates a session. Everything is upgraded.
- **Harm.** The session is `unconfirmed` until an operator's word.
- **Cause.** Since the fix of R1365, a record must make up for every revoked station. `infer_revoked` in `station/src/records/mod.rs` infers only those below the last that the record lists.
- **Runs.** It failed in 3 runs of 3, and the control passed as often. With both binaries live it failed once, and the build before that fix served that session.

Found by the tester of stations.

    audit/cases/run upgrade_after_the_last_station_was_revoked

## Why it is open
The record is the same as that of a station which was down, or was put back, while farm/3 was added and noted alone. Two fixes were considered and not built, since each trades this wait for a loss that nobody sees.

- **Inferring every revoked station that the record does not list** brings R1365 back, and O1613 for backups from before the upgrade.
- **Inferring those that the station's stored configuration has revoked** fails for a station that was down throughout and has heard of the revocation since. Its record would then outweigh another's that lists farm/3.

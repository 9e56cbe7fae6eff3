Open. **T1606: with one of three stations down, restarting the others in turn stalls a session whose crew was out of reach.**

- **Promise.** A station that is `up` could serve the site alone (stations.md).
- **Trigger.** farm/3 is down. While a crew is frozen, farm/1 and then farm/2 restart, and each is `up` again. No disk is harmed.
- **Harm.** The session is `stalled`, and is said to wait for all three stations to answer.
- **Cause.** Since the fix of O1405, `Station::on_catch_up` in `station/catch_up.rs` compares only two records, so it never ends a doubt at a site of three. The source then needs all three.
- **Runs.** It failed in 3 runs of 3, and the control passed as often. It passes on the build before that fix.

Found by the tester of stations.

    audit/cases/run restarted_stations_wait_for_a_third

Its test is not in CI yet. The commit "Keep the next fixes and their cases" has it among its parents.

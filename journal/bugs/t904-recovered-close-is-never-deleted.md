Fixed. **T904: A closed session whose hosts restart within 10 s is never deleted.**

**Promise:** Q85 and Q86 (life-cycle.md#closing: deleted once a source has led it for 10 s with no client collecting), Q141 (memory and disk freed within 25 s), and the two hours of Q43 and "Erasure".

**Trigger:** plain use and one ordinary fault, at a site with stations. `session close` succeeds. A client is told `closed` before it has confirmed its last output, as is usual. A majority of the crew restarts during the 10 s for which the session lingers.

**Harm:** the closed session is recovered, and then runs on three hosts with no client: its memory, its data and its crew stay. It lasted the 60 s that the script waits, and in a random run outlasted two more recoveries; by reading, it never ends. Without the restart, or with the restart and no stations, it is deleted.

**Cause:** a closed log is never confirmed, so its source sends no note (crates/protocol/src/source/stations.rs:102), and `has_noted()` stays false. So `serving_since` is always cleared (source/pipeline.rs:453), `can_serve` is false (:319), and `restart_waits` (source/life_cycle.rs:316) renews the 2 s wait for the departed client at every poll. `disband` therefore always sees a collector.

**Runs:** 3 of 3, and once in a random run; controls 0 of 4.

**Fix:** a source whose closed log needs no note counts as serving, so its wait for a departed client runs out.

**Cost:** none.

Found by the tester of recovery and stations.

## Test
`audit/cases/run recovered_close_is_never_deleted`. Line numbers above are those of `193c9407`.

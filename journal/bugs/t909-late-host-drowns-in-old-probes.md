Fixed. **T909: A crew host that comes back minutes late stalls on the probes that were queued for it.**

**Promise:** Q22 (P17: 5 s from the crew being up), Q15 (10 s).

**Trigger:** an ordinary power cut, no disk harmed. Two hosts come back, and the third some minutes later.

**Harm:** time only. The late host's live thread stalls in rounds of about 2.5 s ("a round of the live thread was slow"), and all of its sessions wait. The delay grows with sessions times minutes. It may be one cause of the late reopenings that have not been traced.

**Cause:** each waiting replica sends a `RecoveryProbe` every 100 ms on a reliable lane. A route that is still wanted keeps its queues, 8 MiB a lane, for as long as the host is down (crates/net/src/endpoint/lifecycle.rs:107, mod.rs:216). So the new process gets every probe of the outage. It makes a new offer for each (crates/protocol/src/node/probes.rs:50), and each offer scans a table of up to 16,384 (node/offers.rs:45). While that table is full, the identities that it hands out cannot be used (:47).

**Runs:** 48 sessions and 7 minutes (the script): 2 of 3, at 11.3 and 11.8 s; control 2.7 s. 128 sessions and 150 s: 3 of 3, at 12 to 13 s; control 4.7 s on busy cores. 420 sessions and 6 s: 14 s, against 1.8 s. With 16 sessions and 5 to 20 minutes: 0 of 4, and I did not trace why. So the stalls are measured, and the cause is by reading.

**Fix:** a host drops the live messages that have waited 2 s for a connection to another. Offers to re-form have their own table, which is swept from its old end, and which lets the oldest go when it is full. One standing offer for each session was rejected by reading: two recoveries could then list the same identity.

**Cost:** none known. The protocol repeats what it still needs, as it does when a connection is lost.

Two later runs of the script, on more cores, reopened in 1.3 and 2.4 s and showed nothing.

Found by the tester of recovery and stations.

## Test
`audit/cases/run late_host_drowns_in_old_probes`. Line numbers above are those of `193c9407`.

Each cause also has a test that depends on no timing: `a_flood_of_probes_spoils_no_later_offer` in `crates/protocol`, and
`a_host_that_returns_is_not_sent_what_waited_for_it_all_along` in `crates/net`.

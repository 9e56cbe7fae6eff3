Open. **R910: A confirmation that ends a joint crew is forgotten, and the stations then refuse a whole log.**

**Promise:** Q22 (P17), Q7 (false reason).

**Trigger:** a recovery is confirmed while a voter is being swapped, so one entry both confirms it and ends the joint crew. Before the followers hear that it is committed (one hop, 80 ms here), power fails again and the source's disk is lost. The window is narrow, and the script aims at it.

**Harm:** one disk is harmed and the other two hold the confirmation. Yet the session stays `unconfirmed`, waiting for "an operator, because the session went on beyond its recovered log, as shown by stations farm/1, farm/2". It lasted the 20 s that the script waits; by reading, only `--accept-loss` ends it. In the control the grant comes 1 s after the swap, and the same cut reopens.

**Cause:** `Confirmation::conclude` clears `outgoing` (crates/protocol/src/source/confirmation.rs:295). `Log::newest_crew` (member/log.rs:74) goes on returning the joint crew until its end is committed, so the followers' metadata says "not confirmed". The source has meanwhile noted a rank of the new generation. The next recovery copies `confirmed` from that metadata (node/recovery.rs:361), so its rank is of the old generation, and below the mark.

**Runs:** 4 of 4; control 0 of 4.

**Fix to try:** never log a confirmation while the crew is joint. Let the membership manager end the change first.

Found by the tester of recovery and stations.

## Test
`audit/cases/run confirmation_that_ends_a_swap`. Line numbers above are those of `193c9407`.

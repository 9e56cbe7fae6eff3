Open. **R909: A source that dies as it confirms a recovery leaves its successor "behind the stations", with nothing lost.**

**Promise:** Q22 (P17), Q15, Q7 (false reason).

**Trigger:** a power cut that harms no disk. The source is killed between the two entries of the confirmation: the change of crew has reached the followers, and `Note::Vouched` has not. The window is narrow, so the script has the link drop the second packet of a burst. A headset is connected through a station, and another client has left.

**Harm:** with every host and station up, the session stays `unconfirmed`, waiting for "an operator, because the session went on beyond its recovered log, as shown by stations farm/1, farm/2". That is false, and invites `--accept-loss` or a restore. It lasted the 20 s that the script waits; by reading, it lasts until the source next changes.

**Cause:** the new source opens its pipeline before its first commit, so `Confirmation::new` keeps the rank of the crew before the confirmation (crates/protocol/src/source/confirmation.rs:67, from source/life_cycle.rs:61). The inherited confirmation then commits, so the same source notes ranks of the new generation (source/stations.rs:102), reads them back as `Marks::Ahead`, and waits for a waiver.

**Runs:** 5 of 5; control 0 of 5. With the client at a plain terminal it did not show (0 of 2 runs of ten cuts): nothing then prompts a note before the new source has confirmed again.

**Fix to try:** take the rank and `needs_no_mark` from the crew in force at each `read_marks`, or send no note while a confirmation is pending.

Found by the tester of recovery and stations.

## Test
`audit/cases/run source_dies_as_it_confirms`. Line numbers above are those of `193c9407`.

Open. **T902: A restart forgets how long the log has grown, so hosts that restart regularly never take a base.**

**Promises:** B9, Q42, and resources.md ("Between bases, a session's log grows by" 16 MiB here; the disk limits count on that).

**Trigger.** Default settings, a crew that stays on its hosts. They restart, one at a time, before the log has grown by its whole
allowance since the last restart (16 MiB, or up to the state's size; for a quiet session that is a long time).

**Harm.** No base is ever cut, and the log grows with each round: 144 MiB for a state of 64 KiB after seven. In an earlier
variant on disks of 160 MiB they filled, and the crew was then short of a member for the rest of the run (60 to 90 s, 5 of 5 that
ran to the end). Where I checked, service went on. Nothing is lost.

**Cause.** `crates/protocol/src/member/bases.rs:104` compares `appended_bytes`, which starts at zero with each new `Log`
(`member/log.rs:60`). What the stored log already holds beyond its base is not counted.

**Runs.** 3 of 3. Control (no restarts): 3 of 3 pass.

**Fix to try.** Have the store report the bytes of each stored log (the catalog has them), and start the count there.

Found by the tester of storage and replay.

## Test
`audit/cases/run restarts_keep_a_log_from_being_trimmed`. Line numbers above are those of `193c9407`.

Fixed. **T902: A restart forgets how long the log has grown, so hosts that restart regularly never take a base.**

**Promises:** B9, Q42, and resources.md ("Between bases, a session's log grows by" 16 MiB here; the disk limits count on that).

**Trigger.** Default settings, a crew that stays on its hosts. They restart, one at a time, before the log has grown by its whole
allowance since the last restart (16 MiB, or up to the state's size; for a quiet session that is a long time).

**Harm.** No base is ever cut, and the log grows with each round: 144 MiB for a state of 64 KiB after seven. In an earlier
variant on disks of 160 MiB they filled, and the crew was then short of a member for the rest of the run (60 to 90 s, 5 of 5 that
ran to the end). Where I checked, service went on. Nothing is lost.

**Cause.** `crates/protocol/src/member/bases.rs:104` compares `appended_bytes`, which starts at zero with each new `Log`
(`member/log.rs:60`). What the stored log already holds beyond its base is not counted.

**Runs.** 3 of 3. Control (no restarts): 3 of 3 pass.

**Fix.** Until it stores a base, a member also counts the entries that it found on its disk after the newest one, at the mean size of
those that it has read back. Its copy usually replays them all. A copy that is kept for a new identity replays none, so it carries the count.
The case then still failed 4 times in 14: a source kept the log for 8 s after each loss of a member, even once its host was back. That wait now ends at the return.

**Cost.** If the first entries that are read are unusually large, one base is cut early.

Found by the tester of storage and replay.

## Test
`audit/cases/run restarts_keep_a_log_from_being_trimmed`. Line numbers above are those of `193c9407`.

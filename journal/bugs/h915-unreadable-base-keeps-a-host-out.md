Open. **H915: An unreadable base keeps a healthy-looking host out of a crew.**

**Promise:** Q20, Q36.

**Faults needed:** a power cut during a move leaves the learner with an uncommitted entry, and the source's disk empty. One sector of the learner's base gives EIO. Later a follower dies.

**Harm:** after 45 s the session still has two copies, with the spare idle. It retries its save every 10 s, and its `/health` says `ok`.

**Cause** (by reading, unless it says otherwise): `crates/host/src/archive/left_out.rs:116` fails the whole save; `crates/protocol/src/node/admission.rs:135` answers no invitation meanwhile.

**Runs at 193c9407:** 4 of 4. The control passed 4 of 4. A full disk did no harm in one run: the session was served, and the save was made once there was room.

**Fix to try:** keep what can be read, or hard-link the base, and finish the save. Fail `/health` while a save fails.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run unreadable_base_keeps_a_host_out`. Line numbers above are those of `193c9407`.

## A fix that was undone
`f14f649b` saved unreadable blocks as zeros. A passing error then [ruined the last copy](r1203-passing-read-error-ruins-the-last-copy.md), which is worse than this hang. Try linking the original file into the save.

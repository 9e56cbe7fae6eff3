Fixed. **H915: An unreadable base keeps a healthy-looking host out of a crew.**

**Promise:** Q20, Q36.

**Faults needed:** a power cut during a move leaves the learner with an uncommitted entry, and the source's disk empty. One sector of the learner's base gives EIO. Later a follower dies.

**Harm:** after 45 s the session still has two copies, with the spare idle. It retries its save every 10 s, and its `/health` says `ok`.

**Cause** (by reading, unless it says otherwise): `crates/host/src/archive/left_out.rs:116` fails the whole save; `crates/protocol/src/node/admission.rs:135` answers no invitation meanwhile.

**Runs at 193c9407:** 4 of 4. The control passed 4 of 4. A full disk did no harm in one run: the session was served, and the save was made once there was room.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run unreadable_base_keeps_a_host_out`. Line numbers above are those of `193c9407`.

## A fix that was undone
`f14f649b` saved unreadable blocks as zeros. A passing error then [ruined the last copy](r1203-passing-read-error-ruins-the-last-copy.md), which is worse than this hang.

## Fix
A base or bundle that cannot be copied gets a hard link in the save. That reads nothing, and loses nothing: the file pool never overwrites a file that has a second name.
The summary has no hash of such a file, so `replay` and `restore` go by its own checksum. If the error passes, the save is whole, which `passing_read_error_ruins_the_last_copy` demands.

## Cost
A save with a linked file may be unusable for as long as the sector is bad. If `left-out` has been made a file system of its own, no link is possible, and the host goes on trying as before.

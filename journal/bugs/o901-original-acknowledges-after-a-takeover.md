Open. **O901: An original acknowledges inputs after its copy has taken over.**

**Promise:** Q99, Q96, B12; docs/life-cycle.md, Owners.

**Faults needed:** `restore --original-will-never-run` while the crew is only out of reach. Then one of:
1. The crew is parted from operator and stations, its client sends, and the partition heals. Or the crew is frozen, and an input waits in its socket. Both stations are well and have the new owner.
2. The same partition, with the copy under the original's name.
3. farm/2 is down for the original's record, up for the copy's, and down until the command ends. Later farm/1 is down when the crew returns. (A slow sync of farm/1 only times this.)

**Harm:** 1, 2: all 5 notes sent after `restore` exited with 0 are acknowledged and answered, and the owner has none. 3: `restore` exits with 0 and no warning on stderr, and **both go on serving**: 151 of 151 notes in the 15 s watched.

**Cause** (by reading, unless it says otherwise): 1: the fence only delays. `crates/protocol/src/facts.rs:112` lifts it once `logged_epoch` rises, and the note then covers inputs logged before the owner's record (`crates/protocol/src/source/channel.rs:258`). 2: `crates/cli/src/commands/session/restore.rs:143` records `Closed`, which lifts it too (`facts.rs:114`); from outside this looks like 1, so only a fix of 1 alone will tell them apart. 3: `crates/admin/src/owner.rs:174` skips a silent station even at the same site.

**Runs at 193c9407:** parted 10 of 10, frozen 10 of 10, same name 10 of 10, flapping station 5 of 5. Controls passed 10 of 10 and 5 of 5. With inputs begun at the thaw, as in the older case that failed in CI, form 1 appeared by itself in 3 of 10 runs.

**Fix to try:** freeze the mark at a takeover that the original had not logged; only a later epoch that names it may lift that. Send only refusals meanwhile. Never skip a station of the new owner's site.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run original_acknowledges_after_a_takeover`. Line numbers above are those of `193c9407`.

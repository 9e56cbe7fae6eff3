Fixed. **R1560: with only one host's disk put back, a session served without acknowledged inputs if both stations went back and a second host was emptied or revoked.**

- **Promise.** P4 and P7 (Q5, Q7, Q25).
- **Trigger.** One follower loses power a moment before the other two hosts, and keeps its disk. One host returns from a backup, and the third empty or revoked. Both stations return from backups, and the client that saw more is away.
- **Harm.** The session served 2 of 22 acknowledged notes, and nobody accepted a loss.
- **Cause.** `best_log` in `crates/protocol/src/node/recovery.rs` finds two whole logs, the lagging one and the old one, and the old stations' marks agree. Every disk is exactly as after a power cut that empties one.

Found by a model that tested clients' records. It was first moved outside the fault model, on the argument that no rule could tell the two histories apart. That is true of disks, and false of a station that has kept running.

## The fix
A recovery that does without a voter's disk says so in its crew. It then waits for an operator unless every station has run since it was last told everything. [The decision](../witnessed-recoveries.md) has the rule and the alternatives.

## Cost
An operator's word, `cluster add-stations --disks-are-current`, when a crew has lost its majority, a station has restarted, and a voter's disk is lost or damaged. Promise 17 has lost that corner. A session at version 6 is not protected until it is raised.

## Tests
The case `one_old_disk_passes_for_two`, the stories in `witnesses.rs`, and `crates/model/tests/witnesses.rs`.

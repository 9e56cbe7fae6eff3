Outside the fault model. **R1560: with only one host's disk put back, a session serves without acknowledged inputs if both stations go back and a second host is emptied or revoked.**

- **Promise.** P4 and P7 (Q5, Q7, Q25). `docs/promises.md` excuses an unseen rollback only if "two of a crew's disks are put back".
- **Trigger.** One follower loses power a moment before the other two hosts, and keeps its disk. One host returns from a backup, and the third empty or revoked. Both stations return from backups, and the client that saw more is away.
- **Harm.** The session serves 2 of 22 acknowledged notes, and nobody accepted a loss.
- **Cause.** `best_log` in `crates/protocol/src/node/recovery.rs` finds two whole logs, the lagging one and the old one, and the old stations' marks agree. It looks exactly like a power cut with one emptied disk, which must reopen by promise 17. So the exclusion is worded too narrowly, and should say "put back, emptied or revoked". So should "After a recovery" in `docs/protocol.md`.
- **Runs.** Case `one_old_disk_passes_for_two` showed both ways three times of three. Its control, with current stations, waits for an operator.

Found by the tester of records.

## What has been done
The manual now describes this history too. No rule can tell it from a power cut that empties one disk, since every disk that answers is exactly as it would be then.
It could be prevented only by acknowledging nothing until all three hosts have it, so that the loss of any one would stop the session.

Fixed. **R908: A restore that a power cut interrupts stops its original at that and every later recovery.**

**Promises:** Q22 (P17), Q23, Q7 (true reason), Q100.

**Trigger.** A suspended session is saved and `session restore` is run. The power fails after one founder of the copy has synced its log and before the other two have.
No disk is harmed, and every host and station comes back. (The script widens that window with slow syncs. The random load met it by itself.)

**Harm.** The copy never ran and never owned the state. But the original stays `unconfirmed` for good, with the false words "The session went on beyond this log, as shown by h0.
All that it did since is lost." Only `resume --accept-loss` gets it going. It then serves, and **each later ordinary power cut stops it again** with the same false report, which never names the copy.
So operators learn to accept losses, and a true rollback would read the same.

**Cause.** `crates/protocol/src/node/holdings.rs:28`: `copy_epoch` reports `u64::MAX` for any recovered replica of a copy, since its ledger is not loaded. `source/rivals.rs:51` counts that host as ahead,
and `source/confirmation.rs` (`awaited_rivals`) waits with no limit, although both stations have answered and show no other owner. The copy is on one disk, so it is `lost` and stays a recovered replica for ever.
By my reading, any copy that cannot be recovered (say, one of its hosts is dead) has the same effect.

**Runs.** Each function 3 of 3. The control passed 3 of 3.

Found by the tester who checked clients' records under faults.

## Fix
A host with a copy that has not been recovered asks the copy's stations which epoch it has owned. It believes them if all answer, and one has the copy's record from its founding or from a source. Ignoring such copies altogether would have been simpler, but would let an original run beside its copy once the stations had forgotten the restore.

Without their answer, a copy of which the host has only the founding counts as never having owned the state. That covers a restore that was cut short, wherever its site is.

A member of a copy also stores how far its log is known to name no owner. A log that ends there counts in the same way. That covers a copy that was founded whole and left `restoring`.
If the log goes on beyond that and the copy's stations are silent, it may have taken over, so the original waits.

## Cost
A read from each station, at most five times a second, while the original is being recovered.

## Test
`audit/cases/run unfinished_restore_stops_its_original`. Line numbers above are those of `193c9407`.

Fixed. **R14: one unreadable entry that was never committed left a session lost or stalled,** although two sound disks held all that was acknowledged.

## How it showed
Found by the independent review of `171906a`.

Two stories, and seeds of the harsh simulator.

## Cause
A recovery could use only the most advanced log.

## Fix
If that log cannot be replayed or sent to a majority, and all the others are whole, the best of those is used. A source that finds such damage after re-forming gives up its identity, and the crew is recovered again.
The damaged log is not overwritten, since one other disk might be old: its host stays out of the crew, as in [R7](r7-learner-released-by-a-recovery.md).

## Cost
With only three hosts, the crew has two until an operator runs `session resume --accept-loss`.

## Tests
`one_unreadable_entry_that_was_never_committed_does_not_make_a_session_lost` and `…_does_not_stall_a_recovery_for_ever`, which were the first cases, and `a_log_that_a_recovery_passes_over_is_kept_until_an_operator_accepts_the_loss`.
The model finds the refusal under the old rule.

## Attacks
The fix lost acknowledged inputs in two ways, each with a client that had been away. Both are stories in `second_recoveries.rs`, which failed with "it carries on without acknowledged inputs".

- An emptied disk counted as whole once it had joined a recovery, so a second one passed over the only log with those inputs. It now counts only once it has caught up ([R2](r2-damage-taken-for-a-torn-tail.md)).
- With one other disk put back, the damaged log was passed over although its host knew of a later commit. Members now write down their commit twice a second, and no log that ends before one is used.
  That costs a small write that nothing waits for, and fields in the metadata and in the answer to a probe.

A recorded commit made no sound session `lost` in 33 series of three power cuts with one emptied disk (`power_cuts_and_one_emptied_disk_never_make_a_session_lost`).
If the damaged host restarts within about a second of such a commit, that can still go unseen, as in [R19](r19-unseen-rollback.md).

A passed-over log still held up a recovery if its host had begun an earlier one, and was then replaced. That is [R37](r37-passed-over-log-holds-a-recovery.md), and is fixed.

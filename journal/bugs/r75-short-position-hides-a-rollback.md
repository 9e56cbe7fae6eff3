Fixed. **R75: a rollback passed although the service had applied an effect that the log lacked.** An acknowledged input was lost, and the next effect reused its key, so the service never applied it and the app had the other's answer.

## How it showed
Found by a tester of the fix of [R72](r72-copys-rejection-disputes-its-original.md), which brought it in.

A restored copy had two of five shared effects rejected, and was closed. The original was backed up, resumed, and made a sixth effect for a client that then left. All disks were put back, and the first client confirmed the log.
Without the copy the session was disputed.

## Cause
A session that had given up its state accepted any position with fewer effects than its log, whatever the digest. Four is fewer than five.

## Fix
The digest must match again. Such a session searches for the unanswered effects that the service has left out, fewest first (`ledger/rejections.rs`). If it finds none within a fixed amount of work, it is disputed.

## Cost
Part of R72 is open again. A search hashes at most 32 MiB on the source's thread.

## Tests
`rollback_to_when_a_copy_had_the_state` in `audit/cases/recovery/unlogged_rejection_disputes_recovery.py` failed with "the log was confirmed without an effect that the service has applied".
`unlogged_rejections_explain_only_a_record_of_the_logs_own_effects_in_their_order` has the rule.

## Attacks
Someone else read it, and found no position with an effect that the log lacks which the search accepts. Nothing was run.

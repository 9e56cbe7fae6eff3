Partly fixed. **O929: `resume` dropped the answer or timer on which the app had failed, and did not say so.**

Found by a review of the code and the journal, and then reproduced.

## Cause
Only an app with `statite_retry` had its failed events kept.

## Fix
They are kept for other apps too, and tried once more after the resumption, which `resume` says. The failed turn's tape begins with a mark for this, so earlier logs replay as they ran.

An event that fails again is dropped, and is logged as a failed turn. It would be better to suspend again and drop it only on a flag, which needs a new field in the operator's request.
An app with `statite_retry` that holds all of its inputs back still has the event dropped, and fails those inputs.

## Cost
Resuming an app that is not mended costs one more failed turn, which counts towards the next suspension.

## Tests
`audit/cases/run O929`, and `an_event_whose_turn_failed_reaches_the_next_version_unless_the_log_has_it_as_dropped`. `an_answer_that_fails_again` shows what is open, and is expected to fail.

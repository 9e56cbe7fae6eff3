Fixed. **R37: a damaged log that a recovery had passed over could hold that recovery for an operator.** The session was `unconfirmed` until `resume --accept-loss`, although no acknowledged input was missing.

## How it showed
Found by the simulator: harsh seed 41708758, on the code of `93cb9a9`, never served again, and nor did 83010002 and 83019078 later. It has not been shown with real processes.

Two followers lost power, and the source logged more entries that were never committed. It re-formed the crew, and all three restarted before another had joined. One of its last entries was then unreadable,
so the others recovered their shorter log, as [R14's fix](r14-unreadable-uncommitted-entry.md) has them do. A spare host replaced it while a client was still away.

## Cause
A host that has begun a recovery counts its whole log as committed, so that of two unconfirmed crews the one with more goes on. A recovered crew ignores that evidence from its own voters, because it weighed
their logs when it was re-formed (`source/rivals.rs`). But it goes by its present voters, so a host that has been replaced becomes a rival.

## Fix
An attempt that has lost a majority of its hosts to the present crew can never lead or re-form. Only what it is known to have committed counts against the recovered log.
Ignoring every unconfirmed rival would not be safe: a real crew whose last commits are not yet in its metadata shows the same evidence.

## Cost
None.

## Tests
`a_recovery_that_passed_over_a_damaged_log_reopens_after_that_host_is_replaced` and `an_attempt_that_committed_nothing_does_not_hold_up_the_recovery_that_replaced_it` failed with "nothing is served".

## Attacks
The last two seeds now pass, and so did 3,000 fresh ones each, plain and harsh.

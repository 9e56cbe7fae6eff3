Open. **R37: a damaged log that a recovery has passed over can hold that recovery for an operator.** The session is `unconfirmed` until `resume --accept-loss`, although no acknowledged input is missing.

## How it showed
Found by the simulator: harsh seed 41708758, on the code of `93cb9a9`, never served again. It has not been shown with real processes.

Two followers lost power, and the source logged more entries that were never committed. It re-formed the crew, and all three restarted before another had joined. One of its last entries was then unreadable,
so the others recovered their shorter log, as [R14's fix](r14-unreadable-uncommitted-entry.md) has them do. A spare host replaced it while a client was still away.

## Cause
A host that has begun a recovery counts its whole log as committed, so that of two unconfirmed crews the one with more goes on. A recovered crew ignores that evidence from its own voters, because it weighed
their logs when it was re-formed (`source/rivals.rs`). But it goes by its present voters, so a host that has been replaced becomes a rival.

## What has been tried
Nothing has been built. Ignoring every unconfirmed rival is not safe: a real crew whose last commits are not yet in its metadata shows the same evidence. Left to try: have the crew record which hosts its recovery weighed.

## Tests
`a_recovery_that_passed_over_a_damaged_log_reopens_after_that_host_is_replaced` is expected to fail. Without the spare host the same story is served.

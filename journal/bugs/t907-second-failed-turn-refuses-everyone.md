Fixed. **T907: A second failed input within 5 s stops the whole session for seconds, and other clients are refused.**

**Promises:** Q71 (a trap fails only that turn), Q15 (P11: no refusal while a standby is hot), Q13. Not T7: the state is 1 MiB,
both followers are hot, and it is the second failure. The two are 4.5 s apart, so the 2 s rule for two faults does not excuse it.

**Trigger.** Default settings, no fault. An app that uses 50 to 60% of a core. One client sends an input that traps, and
another 4.5 s later (a user who tries again).

**Harm.** The first failure costs other clients 0.02 s. The second costs 2.4 to 2.5 s, and they are told `unreachable`. With
`suspend_after_failures = 16` and 50% of a core it happened at each of six failures in a row, and the backlog grew each time.
Nothing is lost. The stall is the app's load times the time since the last failure.

**Cause.** `crates/protocol/src/undo.rs:65`, called from `machine.rs:249`: the source returns to its checkpoint and runs every
turn since then again, inside the batch, before it reports the entry. The checkpoint is renewed only by bytes (`undo.rs:38`,
16 MiB), not by processor time, and the fence to a hot follower, which takes 20 ms, is not considered.

**Runs.** 3 of 3. Control (8 s apart): 3 of 3 pass, with 0.02 s.

**Fix.** The checkpoint is also renewed after 100 ms of turns, or 2 ms for each MiB of state if that is more. A fence in its place
would use up a hot host at each failure, which the checkpoint is there to avoid.

**Cost.** For 5 s after a failure, a busy app's memory is copied that often, and its clients wait for each copy.

Found by the tester of storage and replay.

## Test
`audit/cases/run second_failed_turn_refuses_everyone`. Line numbers above are those of `193c9407`.

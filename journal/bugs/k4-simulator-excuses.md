Open. **K4: the simulator excuses more than docs/promises.md lists.** So a sweep that passes says less than that page claims.

## How it showed
Found by the independent review of `171906a`.

By taking the excuses out. At `171906a` a further 500 ms hides seed 785, and silences of 3.7 and 9.5 s pass in seeds 2344 and 2311.

## Cause
- A refusal is passed for 500 ms after its excuse has ended (`crates/sim/src/terminal/refusals.rs`).
- After a burst, the time for which a client left outputs unconfirmed is taken off any silence (`terminal/mod.rs`).
- The reasons `unreachable` and `recovering` always count as true.
- Once two disks are damaged, nothing checks that what is left is kept (`world/retention.rs`).

The last is now checked in part: `keeping_last_copies` looks at every deletion. But [R7's fix](r7-learner-released-by-a-recovery.md) added two excuses. A former member that holds something which a recovery cut off
need not be released, which is looser than before. And the new check passes a release that was right when it was sent.

## Fix
None has been made. Left to do: take each excuse out, and treat the seeds that then fail as bugs of the product. The second is also one of
[T4](t4-no-answer-behind-a-backlog.md)'s exceptions.

## Cost
None.

## Tests
Four tests in `statite-sim` feed a check something that it wrongly passes, and are expected to fail:
`a_refusal_is_excused_only_while_its_excuse_lasts`, `a_burst_does_not_excuse_a_silence`, `a_session_that_never_lost_a_host_is_not_recovering` and
`a_deletion_is_caught_after_two_damaged_disks`. Two controls show that the same checks catch the nearest case that has no excuse. None depends on what
a seed draws.

## Attacks
None yet.

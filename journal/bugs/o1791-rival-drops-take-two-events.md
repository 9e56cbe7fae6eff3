Fixed. **O1791: two `resume --drop-event` at once both named one event, and dropped two.**

- **Promise.** docs/app-interface.md: a failed event is kept until an operator gives it up.
- **Trigger.** No fault. The next event fails too, and two operators give the command within about 30 ms.
- **Harm.** Both printed "failed on" the first event, and exited with 0. The second was gone, and no command had named it. The case lost 8 answers in 8 rounds.
- **Cause.** The request had only the session's id, so the source dropped whichever event it was stopped on.

## Fix
`Request::EndSuspension` names the position of the suspension that the command showed, and ends no other. Both rivals exit with 0, since the event that they named is dropped.

A plain `resume` had the same flaw, and could also lose an event: one that waits for memory is dropped if it finds none after a resumption. It now sends the same request,
and is refused if a rival has dropped the event. `Request::Resume` only ends a recovery's wait. Before, a repeat of it that came after the confirmation also ended a suspension that nobody had been shown.

How a source answers for a suspension that is over is in [O1792](o1792-uncommitted-drop-is-reported-as-done.md).

## Tests
`audit/cases/run O1791`, and the stories in `suspensions.rs`. The stories' `resume` now waits for the answer when it ends a suspension, and one story in `owners.rs` expects `Pending` where it had `Done`.

Fixed. **O1725: while a step of an import waited for memory, `resume --drop-event` dropped the kept timer behind it.**

Found by the tester of apps and clients. It is another form of [O1624](o1624-failed-drop-takes-another-event.md).

## Cause
That fix asked the app whether a step had failed. A step that waits for the hosts' memory is not counted as a failure.

## Fix
The source also refuses the flag if the app has steps left and the session waits for memory (`source/life_cycle.rs`).

## Cost
None.

## Test
`audit/cases/run O1725`. It was removed for a while, since its set-up stalled in a full run. That was [H1920](h1920-rebuild-needs-a-second-stack.md).
The set-up now also waits until every host has a copy before it limits them, because a host without one was left no room for one. The demand is the same.

Fixed. **O1725: while a step of an import waited for memory, `resume --drop-event` dropped the kept timer behind it.**

Found by the tester of apps and clients. It is another form of [O1624](o1624-failed-drop-takes-another-event.md).

## Cause
That fix asked the app whether a step had failed. A step that waits for the hosts' memory is not counted as a failure.

## Fix
The source also refuses the flag if the app has steps left and the session waits for memory (`source/life_cycle.rs`).

## Cost
None.

## Test
`audit/cases/run O1725`.

Its set-up failed in a full run at `43ef8b21`: the import never lacked memory. The tester had warned of that, and the lead could not repeat it. The likely cause, which is not proved, is that a host freed memory after its limit was set.
The set-up now starts again if the import has found memory. Its demand is the same. Nobody else has checked that change.

Partly fixed. **O1725: while a step of an import waited for memory, `resume --drop-event` dropped the kept timer behind it.**

Found by the tester of apps and clients. It is another form of [O1624](o1624-failed-drop-takes-another-event.md).

## Cause
That fix asked the app whether a step had failed. A step that waits for the hosts' memory is not counted as a failure.

## Fix
The source also refuses the flag if the app has steps left and the session waits for memory (`source/life_cycle.rs`).

## Cost
None.

## Test, and what is still open
There is none in CI. `43ef8b21` has a case and its control, in `drop_event_while_memory_is_short.py`. The case failed without the fix, and passed with it.

Both were removed, since their set-up stalls in some runs, and failed a full run of CI. In that run the step lacked memory on two hosts and suspended the session, but `session show` did not say so in 90 s, and no later try was logged as failed.
That may be a bug of the product while memory is short. It has not been traced. The first guess, that the import had found memory, was wrong.

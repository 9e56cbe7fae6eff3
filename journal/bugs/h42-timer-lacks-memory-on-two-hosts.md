Open. **H42: a session stays suspended after two hosts had no memory for a timer's turn,** although they have it again. The timer's event is dropped, as for any turn that fails. No input is lost, and `session resume` ends the suspension.

## How it showed
Found by the check of the promises, in seed 917045, with every host short of memory. It was shown again by lowering the hosts' `RLIMIT_DATA` until two had tried the turn.

## Cause
A turn that has failed on two hosts is put down to the app, and a timer has no client that could be told instead. That is [documented](../../docs/app-interface.md), but promise 11 has a session reopen once the cause has gone.

## Fix
One attempt failed, and is not in the code. A turn that the operating system refused memory was logged as only attempted whenever it would have suspended the session. The case then passed, and the timer ran once.
But while the shortage lasted, the session changed source ten times a second, 400 times in 40 s: each failure spoils the source's copy, and the next source tries at once.
`session close`, with or without `--save`, and `session upgrade` all failed meanwhile, and `session show` gave no reason. A shortage that does not pass would thus have been worse than the suspension.

A fix needs a suspension that keeps the event and ends by itself. Followers must agree on that, so it needs a new note in the log, which has not been built.

By reading, `Machine::judge` would give that note in place of a suspending `Failed` when the app `lacks_memory`, and the source would call `LifeCycle::resume` some seconds later. Bases must then say which kind a suspension is, which changes their format.
An operator's `resume` should still drop the event, or a timer that no host ever has the memory for would stop its session for good.

## Cost
None.

## Tests
`audit/cases/run H42` is expected to fail. Its control has only the source short of memory.

## Attacks
Its author broke the attempt, as above.

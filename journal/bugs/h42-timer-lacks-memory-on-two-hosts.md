Fixed. **H42: a session stayed suspended after two hosts had no memory for a timer's turn,** although they had it again. The timer's event was dropped.

## How it showed
Found by the check of the promises, in seed 917045, with every host short of memory. It was shown again by lowering the hosts' `RLIMIT_DATA` until two had tried the turn.

## Cause
A turn that has failed on two hosts is put down to the app, and a timer has no client that could be told instead. That was documented, but promise 11 has a session reopen once the cause has gone.

## Fix
One attempt failed, and is not in the code. A turn that the operating system refused memory was logged as only attempted whenever it would have suspended the session. The case then passed, and the timer ran once.
But while the shortage lasted, the session changed source ten times a second, 400 times in 40 s: each failure spoils the source's copy, and the next source tries at once.
`session close`, with or without `--save`, and `session upgrade` all failed meanwhile, and `session show` gave no reason. A shortage that does not pass would thus have been worse than the suspension.

The fix is a suspension that keeps the event and ends by itself. `Machine::judge` gives `Note::AwaitsMemory` in place of any suspending failure that the hosts' memory caused, so answers, joins and starts are covered too.
The source logs `Note::Retrying` 5 s later. The wait begins again at each handover, so a longer or growing one would never end under a fast sky.

An operator's `resume` must still get rid of an event that never fits. Dropping it by a note was rejected: the source's queue has the event too, and an answer would be consumed twice.
Instead the event is run once more, and dropped if it fails again (`BaseMetadata::last_chance`). So a resume also loses nothing if memory has come back.

## Cost
While the shortage lasts, a copy is spoiled and rebuilt every 5 s. A `resume` that arrives during an attempt finds no suspension, and must be repeated.

## Tests
`audit/cases/run H42`: the shortage passes; it lasts, and the session is saved and closed; an operator drops the event. The simulator's app never lacks memory, so it does not cover these notes.

Fixed. **O114: after one failed input, a source called every later effect twice.** An effect that the service rejected was then applied, while the app was told that it had failed.

## How it showed
Found by a tester of the clients, with no fault of a host. An input trapped while effects were queued for a service that took 150 ms. The calls were 1, 2, 3, 3, 4, 4 and so on.
With five hosts and random inputs, 14 of 315 sessions had an effect that was rejected and then applied.

## Cause
A source that rebuilds its copy opens a new pipeline in the same term. That did not know of the call in progress, and queued another behind it. Each answer then let a further call go,
so one was always queued already when a rejection came.

## Fix
The source remembers a call that a dropped pipeline has left, and the next pipeline calls nothing until that is answered. A call of an earlier term needs no such care, since its answer is ignored.

## Cost
None.

## Tests
`audit/cases/run O114` fails without the fix.

## Attacks
A tester ran 1,800 effects in 50 sessions against a slow service that rejected a quarter of its calls, with failed inputs, moves, paused and killed hosts, and restarts of all. The service had applied exactly those that the app was told had succeeded, in order.

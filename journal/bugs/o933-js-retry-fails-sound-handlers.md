Fixed. **O933: after `resume`, a JavaScript event of over 65,536 promise jobs failed all of its sound handlers.**

Found by the tester of apps and SDKs. A timer woke 12,000 handlers and then threw. Each was reported as having run out of memory, time or stack.

## Cause
A retry gives each job a turn, and took any 65,536 of them for an endless loop.

## Fix
Steps count only after 64 passes over the queue of jobs, so many short handlers are never a loop. After 65,536 that count, the rest is tried in one turn. Only if that really runs out of something do the jobs get a `RangeError`. An event that fitted in one turn, and failed only by throwing, thus loses nothing.

Counting only passes was rejected: 16,384 endless handlers would hold inputs up for a billion turns.

## Cost
An endless loop costs one more failed turn, which counts towards a suspension, and 64 more steps for each handler in it. An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O933`.

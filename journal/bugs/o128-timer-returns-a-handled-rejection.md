Fixed. **O128: a sound JavaScript app was suspended if a timer's callback returned a promise whose rejection the app had handled.**

## How it showed
Found by a tester of the clients, with no fault. `setTimeout(() => enqueue(job))` returned the job's promise. The job threw and the queue caught that, and yet the session was suspended.

## Cause
The runtime calls a callback from a promise's job, whose own promise took on the result. Nothing could handle that one's rejection. An interval also counted any rejected result as a failed tick.

## Fix
The result is dropped. A promise that nothing handles still fails the turn by itself, and only such a result counts against an interval.

## Cost
The app must be built again.

## Tests
`wasm_toolchain_a_timer_fails_for_a_rejection_that_it_returns_only_if_nothing_handles_that` failed without the fix. The tester's case on real hosts passed with it.

## Attacks
The test has an interval that returns a handled rejection five times, and an async callback that throws. What `start`, `joined` or `input` returns is still that handler's outcome, handled or not.

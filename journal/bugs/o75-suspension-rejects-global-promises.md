Fixed. **O75: one late failure of a JavaScript input failed all later inputs that awaited a promise within reach of `globalThis`.**

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

An input threw after an `await` while no other was unfinished. After the resumption, an input that resolved such a promise and awaited it was failed, since it had been rejected.

## Cause
[O50](o50-failure-ends-another-loop.md) meant the suspension's retry to search for nothing. But its timer still queued a job with no callback. With no input waiting that job is dropped, which counts as a failure that nothing caught.

## Fix
A timer that has no callback queues no job.

## Cost
None found.

## Tests
`a_late_failure_while_no_input_waits` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
A tester read the change, and found no way round it.

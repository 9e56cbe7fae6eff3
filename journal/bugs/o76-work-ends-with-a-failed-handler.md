Fixed. **O76: a sound JavaScript input's work was ended in silence if its promise was passed to a handler that the watchdog had failed.** The input counted as handled.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

A long poll had been reported for making no progress. A later input resolved the poll's promise with that of its own write, which then never happened.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) throws from any `await` that a failed handler waits for, unless it is older than that input. That included work which later inputs began.

## Fix
Work that began after the report is left alone too.

## Cost
A handler that catches that exception can go on to call new async functions.

## Tests
`its_work_is_passed_to_a_handler_whose_input_has_failed` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
By reading, work that a failed input began and that a later one shares, such as a batch, is still ended. The later input is then reported too, if it awaits that work.

A tester passed the work on before the report, and it was still ended ([O86](o86-work-ends-with-a-handler-that-fails-later.md)). An input that does not await a failed one's batch is lost ([O90](o90-neither-done-nor-reported.md)).

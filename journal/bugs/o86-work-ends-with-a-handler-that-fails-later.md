Fixed. **O86: a sound JavaScript input's work was ended in silence if its promise was passed to a handler that the watchdog failed afterwards.** The input counted as handled.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

After a failure elsewhere, an input resolved a long poll's promise with that of its own write, which first slept for 15 s. The poll was reported after 10 s, and the write never happened.

## Cause
The fix of [O76](o76-work-ends-with-a-failed-handler.md) spared only work that began after the report. All that began between the poll and its report was taken for the poll's own.

## Fix
The watchdog now ends only work that began between the input and the last turn in which its handler, or work of its own, ran.

## Cost
Work that a timer's callback or a loop begins for an idle handler is no longer ended with it, and can be done after the report ([O87](o87-failed-and-done-all-the-same.md)). That was judged better than losing another input's work with no report.

## Tests
`its_work_is_passed_to_a_handler_whose_input_fails_later` in `audit/cases/javascript/js_inputs_are_accounted_for.py` failed without the fix.

## Attacks
Work that the failed handler began is still ended if another input relies on it without awaiting it. By reading, so is another's work that began before the handler last ran. Both are [O90](o90-neither-done-nor-reported.md).
Another tester ran the case again on a later build, and it held.

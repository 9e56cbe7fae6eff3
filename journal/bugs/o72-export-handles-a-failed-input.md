Fixed. **O72: an input whose handler `exportData` woke was answered, was in the new version's data, and was reported as failed.**

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of an earlier fix.

An async `exportData` wakes the waiting handlers, as a flush does, and awaits that. The handler stored its note and returned, and the upgrade then failed its input.
A handler whose input the watchdog had already reported also went on there, and its note reached the new version.

## Cause
Since [O56](o56-upgrade-between-two-steps.md) no job runs once the data is ready, and the prelude needs one more to notice that a handler has returned. And the export ran its jobs without asking whose they were.

## Fix
The export ends each input whose handler has returned, and checks its jobs as any turn does.

## Cost
None found. The old version must have been built with the fix.

## Tests
`the_export_wakes_a_handler` and `the_export_wakes_a_handler_whose_input_has_failed` in `audit/cases/javascript/js_reports_are_true.py` failed without the fix.

## Attacks
By reading, a handler that is part of the way through when the data is ready is still reported as failed, and what it has done is kept, as with any late failure. The docs now say so.

A tester put two more `await`s between the handler and its work. It was answered, kept and reported as failed ([O89](o89-upgrade-fails-a-done-input.md)).

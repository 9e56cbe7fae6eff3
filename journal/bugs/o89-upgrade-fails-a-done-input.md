Open. **O89: an upgrade reports a JavaScript input as failed if its handler has not returned, although its work is in the new version's data.** The report says that it was not undone ([O93](o93-failed-does-not-say-undone.md)).

## How it showed
Found by a tester of an earlier fix.

With no fault, a handler stored its note and slept, and the session was upgraded. The new version had the note, and the input was reported as failed.
So was one that `exportData` woke, which had stored its note and answered, and had only to return through two `await`s.

## Cause
A waiting handler cannot pass to the new version, and its earlier turns cannot be undone, since other inputs have seen them. [O72](o72-export-handles-a-failed-input.md) spares only a handler that has returned.

## Fix
None, and none is possible for a handler that waits for long. One handler stores its note and then waits. Another counts the request, waits, and would then store its note. Each has changed the state and waits for the same thing, and only the app knows which change was the work.
Reporting neither loses the second. Refusing the upgrade while any input is unfinished would keep an app with a long poll, or with a handler that hangs, from ever being upgraded, and an upgrade is its only repair.

Running a woken handler's last jobs after `exportData` has its result is what lost notes in [O56](o56-upgrade-between-two-steps.md). Calling `exportData` again after them was not built, since one that empties a queue would return less the second time.

Left to try, for handlers that are about to return: holding new inputs while an upgrade waits a few seconds for the unfinished ones, and sparing a handler whose last jobs, run on a duplicate, change nothing that is exported.

## Cost
None.

## Tests
Expected to fail: `an_upgrade_comes_before_its_handler_returns` and `the_export_wakes_a_handler_that_awaits_its_work` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
A tester checked the argument by reading, and found the two things that are left to try.

Open. **O89: an upgrade reports a JavaScript input as failed if its handler has not returned after 0.5 s, although its work is in the new version's data.** The report says that it was not undone ([O93](o93-failed-does-not-say-undone.md)).

## How it showed
Found by a tester of an earlier fix.

With no fault, a handler stored its note and slept, and the session was upgraded. The new version had the note, and the input was reported as failed.
So was one that `exportData` woke, which had stored its note and answered, and had only to return through two `await`s.

## Cause
A waiting handler cannot pass to the new version, and its earlier turns cannot be undone, since other inputs have seen them. [O72](o72-export-handles-a-failed-input.md) spares only a handler that has returned.

## Fix
In part. An upgrade now holds new inputs and waits up to 0.5 s for the unfinished ones, while timers and answers run. With handlers that stored and then slept for 0.2 s, three upgrades had reported 30 inputs, and now report none.
It waits no longer because clients whose inputs are held complain after 0.6 s, and are refused after 1.8 s, which the upgrade itself also counts towards.

No fix is possible for a handler that waits for long. One handler stores its note and then waits. Another counts the request, waits, and would then store its note. Each has changed the state and waits for the same thing, and only the app knows which change was the work.
Reporting neither loses the second. Refusing the upgrade while any input is unfinished would keep an app with a long poll, or with a handler that hangs, from ever being upgraded, and an upgrade is its only repair.

Running a woken handler's last jobs after `exportData` has its result is what lost notes in [O56](o56-upgrade-between-two-steps.md). Calling `exportData` again after them was not built, since one that empties a queue would return less the second time.

Left to try, for a handler that `exportData` wakes: sparing it if its last jobs, run on a duplicate, change nothing that is exported. That needs a third instance in the upgrade's turn, with a tape that followers can replay.

## Cost
An upgrade pauses inputs for up to 0.5 s more if any is unfinished, and for all of that if the app has a long poll.

## Tests
The story `an_upgrade_holds_new_inputs_until_those_that_await_an_answer_are_finished` failed without the wait.

Expected to fail: `an_upgrade_comes_before_its_handler_returns` and `the_export_wakes_a_handler_that_awaits_its_work` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
A tester checked the argument by reading, and found the wait and what is left to try.
With the wait, four upgrades of a module whose inputs each stay unfinished for 0.2 s failed none, where the build before failed 40. With a long poll, killing the command, moving the session or restarting the source during an upgrade left no input held, and every count was right.

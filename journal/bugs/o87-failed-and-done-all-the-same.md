Open. **O87: a JavaScript input that is reported as failed while its work is in the app's own queue can be done all the same.** The report says that it was not undone ([O93](o93-failed-does-not-say-undone.md)). A client that sends it again all the same has it done twice.

## How it showed
Found by a tester of an earlier fix.

An input waited in a queue that a later input empties. It was reported by the watchdog, 10 s after a failure elsewhere, or at once when a timer that could reach the queue threw. The later input then stored its note.

## Cause
After a failure that is not undone, [O19](o19-javascript-handler-fails-after-waiting.md) reports the inputs that may be waiting for the failed code. It can stop their handlers, but the queue is ordinary data, and it cannot take their work out.

## Fix
None is possible. Take one app, whose handler puts its work in a queue that only some later input empties, and let a timer of it fail.
1. In one history that later input never comes, or it was the timer that would have emptied the queue. The input must be reported, at some time T, or it is lost in silence.
2. The other is the same up to T, so the input has been reported. The later input then comes, and does the work.

Nothing can take the work out of the queue, which is ordinary data, or tell which events would reach it. So the report stays true only if no event runs after T.
One failure and one long wait would then end a sound session for good, against rows 29 and 58 of [the promises](../../audit/promise-list.md). Going back to before the input would undo the inputs that were acknowledged since.
Both ends were tried:
- With no reports but those of unreachable handlers, `wasm_toolchain_every_input_is_answered_or_reported_however_a_loop_fails` left an input waiting for ever behind a dead loop.
- With every input refused after the watchdog's first report, `wasm_toolchain_a_handler_does_not_go_on_once…` had its sound inputs fail. One bad input and one long poll would stop a session until an upgrade.
  Timers, answers and `exportData` could still empty the queue, and the upgrade needs the last of those.

What is true in both histories is that the handler has not finished and that nothing was undone, and the report now says so.

## Cost
None.

## Tests
Expected to fail: `a_later_input_empties_the_queue` and `a_timer_throws_and_a_later_input_empties_the_queue` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
[O71](o71-queued-inputs-failed-and-handled.md), [O73](o73-watchdog-fails-sound-inputs.md) and [O85](o85-shared-work-counts-for-one-input.md) are the parts that could be told apart.

A tester checked the argument by reading, and found no fix left to try.

Fixed. **O87: a JavaScript input that was reported as failed while its work was in the app's own queue could be done all the same.** It is now reported as pending.

## How it showed
Found by a tester of an earlier fix.

An input waited in a queue that a later input empties. It was reported by the watchdog, 10 s after a failure elsewhere, or at once when a timer that could reach the queue threw. The later input then stored its note.

## Cause
After a failure that is not undone, [O19](o19-javascript-handler-fails-after-waiting.md) reports the inputs that may be waiting for the failed code. It can stop their handlers, but the queue is ordinary data, and it cannot take their work out.

## Fix
No report of a failure can be true here. Take one app, whose handler puts its work in a queue that only some later input empties, and let a timer of it fail.
In one history that later input never comes, so something must be reported by some time T. The other is the same up to T, and the later input then does the work.
Reporting nothing left an input behind a dead loop in silence. Refusing every input after the first report failed sound ones.

Under [the contract](../input-outcomes.md) the runtime fails no input for waiting. The host reports it as `pending` after 10 s, and as `settled` if it finishes.

## Cost
An input behind a dead loop stays pending until an upgrade. The app must be built again.

## Tests
`a_later_input_empties_the_queue` and `a_timer_throws_and_a_later_input_empties_the_queue` in `audit/cases/javascript/js_inputs_are_accounted_for.py` fail with `bf8c219`.
`cli/tests/authoring/javascript/loops.rs` demands of every late failure that its handler threw.

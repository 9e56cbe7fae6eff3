Open. **O87: a JavaScript input that is reported as failed while its work is in the app's own queue can be done all the same.** A client that sends it again has it done twice.

## How it showed
Found by a tester of an earlier fix.

An input waited in a queue that a later input empties. It was reported by the watchdog, 10 s after a failure elsewhere, or at once when a timer that could reach the queue threw. The later input then stored its note.

## Cause
After a failure that is not undone, [O19](o19-javascript-handler-fails-after-waiting.md) reports the inputs that may be waiting for the failed code. It can stop their handlers, but the queue is ordinary data, and it cannot take their work out.

## Fix
None. In one history the failed code was all that emptied the queue, and the input must be reported. In another a client empties it tomorrow, and it must not be. Until then the two have the same events, and only the meaning of the app's code differs.
So any report is false in the second, unless the app is never run again. Both ends were tried:
- With no reports but those of unreachable handlers, `wasm_toolchain_every_input_is_answered_or_reported_however_a_loop_fails` left an input waiting for ever behind a dead loop.
- With every input refused after the watchdog's first report, `wasm_toolchain_a_handler_does_not_go_on_once…` had its sound inputs fail. One bad input and one long poll would stop a session until an upgrade.
  Timers, answers and `exportData` could still empty the queue, and the upgrade needs the last of those.

An outcome of "unknown" in the terminal's protocol would be true in both. It was not built, since every client would have to learn it, and it would tell them less than was promised.

## Cost
None.

## Tests
Expected to fail: `a_later_input_empties_the_queue` and `a_timer_throws_and_a_later_input_empties_the_queue` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
[O71](o71-queued-inputs-failed-and-handled.md), [O73](o73-watchdog-fails-sound-inputs.md) and [O85](o85-shared-work-counts-for-one-input.md) are the parts that could be told apart.

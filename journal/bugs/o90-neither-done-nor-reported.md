Open. **O90: a JavaScript input whose work waits for a loop that has ended can be acknowledged, and neither done nor reported.**

## How it showed
Found by a tester of an earlier fix.

In each of these an input was acknowledged, and had no answer and no report 25 s later:
1. The loop threw, and ended in its own `catch`.
2. The loop had died in a timer's turn, and the handler put its work in the queue and returned.
3. The loop had died, and the handler set a timer for a day before it awaited its work. By reading, the report comes after that day.
4. The handler left its work in a queue and returned. The handler that would have emptied the queue was ended by the watchdog.

## Cause
The watchdog of [O19](o19-javascript-handler-fails-after-waiting.md) starts only after a failure that nothing caught, watches only handlers that have not returned, and waits for their timers.

## Fix
A timer that has been cancelled no longer puts off the report, unless that turn set another. For the first three no more is possible. Each has a sound twin that the runtime cannot tell from it: a background task that logs its error while a later input empties the queue, a handler whose work is to store an entry in an array, and a timer that is what empties the queue.
A report would be false there, as in [O87](o87-failed-and-done-all-the-same.md). The fourth would go if a reported handler went on, which is the choice of [O91](o91-failed-handler-keeps-a-lock.md).

For the first and third, the twins have the same events for as long as one likes. A report at any time fails a sound input, and in the first it does so in an app that has never failed.
In the second and fourth the handler has returned, which is all that any app ever says of an input that it has handled. Its turn writes an entry to memory and ends, as that of a sound input does.
To report it, every input after a failure would have to be reported or refused.

A watchdog that runs from the start and ignores timers was tried, for the first and third. It failed an input that waited for another client in an app that had never failed (`wasm_toolchain_a_handler_does_not_go_on_once…`),
and one that waited for its own timer (`wasm_toolchain_after_a_failure_inputs_that_make_progress_may_take_long`).

## Cost
None.

## Tests
`wasm_toolchain_a_timer_that_has_been_cancelled_does_not_put_off_a_report` covers that, and a tester's case on real hosts failed without it. Expected to fail: the four cases of O90 in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
By reading, an app that has failed and has all 1,024 timers set leaves none for the watchdog, so its inputs are reported only as events come.

A tester found that a cancelled timer has no sound twin. With that fix, real hosts reported the input, and spared one that had cancelled only the longer of two timers, and one whose timer a later input replaced.

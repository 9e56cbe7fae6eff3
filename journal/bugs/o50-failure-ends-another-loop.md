Fixed. **O50: an exception elsewhere in a JavaScript app ended its worker loop, which had never failed.** Later inputs were acknowledged, and neither handled nor reported.

## How it showed
Found by a tester of the clients.

A timer's callback threw before it called a function that wakes the loop. Or any input threw after an `await`, in an app whose loop can be woken through `globalThis`.

## Cause
The fix for [O19](o19-javascript-handler-fails-after-waiting.md) rejects each promise that failed code could have resolved. That included the one on which the idle loop waited, though the next input would have resolved it.
And the timer that suspends the session after a late failure counted as failed code of the app's, from which every global is within reach.

## Fix
Such a promise is now rejected only if nothing but inputs' handlers waits for it (`is_awaited_only_by` in `sdk/js/jobs.c`). The suspension fails its own turn directly, and its retry searches for nothing.

The tester's third trigger was an input that wakes a waiting handler and then a loop, which throws. That loop still ends, since the first turn is over by then. The session is now suspended, and O19's watchdog reports later inputs.
Running the loop's job ahead of the handler's was rejected, because JavaScript promises their order. Keeping both in the first turn was too: a woken handler that ran out would then fail every input that woke it.

## Cost
An input that waits for a promise which a loop also waits for is reported after 10 s, and not at once.

## Tests
`wasm_toolchain_a_failure_elsewhere_spares_a_loop_that_it_could_have_woken` and `wasm_toolchain_the_suspension_for_a_late_failure_fails_no_other_input` failed without the fix. `audit/cases/javascript/js_failure_ends_another_loop.py` has all three triggers.

## Attacks
The first test has ten shapes of loop. A promise that nothing awaits yet is still rejected, so a loop that awaits it only later ends then, with a suspension.

A tester found that the loop which now survives does the work of inputs that were reported as failed ([O71](o71-queued-inputs-failed-and-handled.md)), and that the suspension still searched if no input was waiting ([O75](o75-suspension-rejects-global-promises.md)).
The third trigger's case had been given 40 s where the original had 15, and a resumption that its control could use too. It has 15 s again, only the trigger resumes, and both later inputs must be accounted for.

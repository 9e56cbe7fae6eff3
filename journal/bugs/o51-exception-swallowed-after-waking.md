Fixed. **O51: if a JavaScript input woke another's handler, an exception in work that it did not await was swallowed.** Its client was told nothing, and the session was not suspended.

The guesses at which input has failed have since been replaced by [a contract](../input-outcomes.md), and their tests by tests of that.

## How it showed
Found by a tester of the clients.

A handler wakes a long poll, and calls an async function without awaiting it, which throws after its first `await`. With no poll waiting, the input fails and is undone.

## Cause
The turn ends before the woken handler's job, so the input's own later jobs run in the next. That failed and was run again in steps. The retry then forgot its unhandled rejections, on the ground that they had suspended the session once already.
That is true only of a timer, an answer or a joining that fails in its own turn.

## Fix
The waking input now stays unfinished until the work that it woke is over, and fails with any rejection that is left unhandled. With the `timers` grant the session is suspended too, also after a joining.

## Cost
Such an input is not undone, as no late failure is. It is blamed even if the rejection came of the handler that it woke, as it would be in one turn.

## Tests
`wasm_toolchain_an_input_that_wakes_another_fails_if_work_that_it_does_not_await_throws` had no report without the fix. `audit/cases/javascript/js_exception_swallowed_after_waking.py` is the tester's.

## Attacks
The generated loops of [O19](o19-javascript-handler-fails-after-waiting.md) include an input that wakes a handler as well as the loop. By reading, without `timers` a joining's exception on this path shows only as a failed turn in the log.

A tester found that a waking input whose handler was still waiting was not failed ([O77](o77-waiting-waker-hides-an-exception.md)).

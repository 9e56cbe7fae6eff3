Open. **O19: a JavaScript handler that fails after an `await` can take other inputs with it.** They are acknowledged and never handled. That is fixed for exceptions, but not for running out of memory or time.

## How it showed
By reading, after [O13](o13-javascript-inputs-lost-while-loading.md). An app has `const ready = …`, which waits for a timer, and its `input` begins with `await ready`. One input then throws in the timer's turn.

## Cause
The timer's turn fails, is undone, and its event is dropped. The session is suspended with the reason. After it is resumed, `ready` never resolves, so the inputs that were waiting and all later ones wait for ever.

## Fix
The prelude catches what an input's handler throws in a later turn, so that turn finishes and the other inputs are handled. It throws the exception again from a timer of its own, which suspends the session with the reason and drops nothing.

**Still open:** a turn that runs out of memory, time or stack cannot be caught, and an app without the `timers` grant has no timer to throw from. The client whose handler threw is told of the suspension, but not which input failed.

A client hears of a failure only with the input's acknowledgement. What is left to try is to delay that until the handler's promise has settled, or to add a later report to the clients' protocol, and to tell the app of a dropped event.

## Cost
What such a handler did before it threw is no longer undone in that last turn. It never was in the earlier ones.

## Tests
`wasm_toolchain_a_handler_that_throws_after_waiting_takes_no_other_input_with_it`, in `cli/tests/authoring/javascript.rs`. Without the fix, the timer's turn failed with the `TypeError`.
`wasm_toolchain_a_handler_that_runs_out_of_memory_after_waiting_takes_no_other_input_with_it` shows what is open, and is expected to fail.

## Attacks
None yet.

Fixed. **O88: a JavaScript input that woke another's handler was reported as failed if work that nobody awaited then threw, although all that it did stood.**

## How it showed
Found by a tester of an earlier fix.

An input stored its note and woke a waiting handler, which called an async function that threw. The waking input was reported as failed, and its note was kept.

## Cause
The waking turn ends before the woken handlers run, so it cannot be undone. [O51](o51-exception-swallowed-after-waking.md) blames it for any rejection that is left unhandled, since that may be its own work.

## Fix
The function that throws may be storing the waking input's payload, or be the woken handler's own logging. The jobs are the same in both. So under [the contract](../input-outcomes.md) no input is blamed:
the session is suspended with the error, with or without the `timers` grant. Running everything in the waking turn was rejected, since one bad handler would then undo every input that woke it.

## Cost
Such an error needs an operator. The app must be built again, and then needs hosts that have the call `suspend`.

## Tests
`the_work_of_a_handler_that_it_woke_throws` in `audit/cases/javascript/js_inputs_are_accounted_for.py` fails with `bf8c219`.
`wasm_toolchain_an_error_that_no_handler_awaits_suspends_the_session_and_spares_the_waking_input` adds the waking input's own work, a lack of memory, and an app with no timer left.

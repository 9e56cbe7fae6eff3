Open. **O88: a JavaScript input that wakes another's handler is reported as failed if work that nobody awaits then throws, although all that it did stands.** The report says that it was not undone ([O93](o93-failed-does-not-say-undone.md)).

## How it showed
Found by a tester of an earlier fix.

An input stored its note and woke a waiting handler, which called an async function that threw. The waking input was reported as failed, and its note was kept.

## Cause
The waking turn ends before the woken handlers run, so it cannot be undone. [O51](o51-exception-swallowed-after-waking.md) blames it for any rejection that is left unhandled, since that may be its own work.

## Fix
None has been found that spares the waking input. The function that throws may be storing the payload that the waking input passed on, which is then lost and must be reported. Or it may be the woken handler's own logging. The jobs, and which of them queued which, are the same in both.
So the waking input is reported in both or in neither. The report could be made true by undoing it, but then the woken handler is back where it was, and fails the next input that wakes it too. Tried:
- Not blaming the waking input. `wasm_toolchain_an_input_that_wakes_another_fails_if_work_that_it_does_not_await_throws` then had its work lost with no report.
- Running everything in the waking turn, so that the report comes with an undoing. That failed `wasm_toolchain_an_input_that_a_client_wakes_fails_alone`. One handler that runs out would fail every input that woke it, and the others would wait for ever.

Not built: running the woken jobs on a duplicate first, and undoing the waking input only if they throw. The report would be true, for a copy of memory with each such input.

## Cost
None.

## Tests
Expected to fail: `the_work_of_a_handler_that_it_woke_throws` in `audit/cases/js_inputs_are_accounted_for.py`.

## Attacks
A tester checked the argument by reading, and found no fix left to try.

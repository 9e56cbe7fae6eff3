Fixed. **O24: an exception in a JavaScript `joined` was swallowed if the client came during a retry.** The session carried on with half of that handler's work, and told nobody.

## How it showed
Found by reading the fix of [O19](o19-javascript-handler-fails-after-waiting.md), and reproduced with a retry that takes more than one batch.

## Cause
Only inputs waited for a retry. A joining or an answer could run between its steps, and its jobs then became steps too. A retry forgets uncaught exceptions, since its own has suspended the session already.

## Fix
No other event runs until the retry is over (`Machine::next_event`). So a later answer can no longer overtake one that is retried, either.

## Cost
A joining or an answer waits for the retry, as inputs do.

## Tests
`wasm_toolchain_a_client_that_joins_during_a_retry_has_a_turn_that_can_fail` failed with "its exception was swallowed".

## Attacks
It was read for other events that can run between a retry's steps, and none was found.

On real hosts, a client whose `joined` throws waited while a session was resumed into a retry of 30,000 steps. That was done plainly, with a restart of the source, and with a move. Each time the session was suspended for that joining.

Fixed. **O93: a client could not tell an input that had failed and left no trace from one whose work stood.** Both were `failed`, so sending either again could have it done twice.

## How it showed
Found by reading [O87](o87-failed-and-done-all-the-same.md), [O88](o88-waking-input-is-blamed.md) and [O89](o89-upgrade-fails-a-done-input.md) together.

The terminal's page told the two apart by whether the report came before the acknowledgement. But a late failure comes first too if it is committed together with its input, or if the client has been away.
The Rust and headset libraries said of both that the session had carried on without the input.

## Cause
`failed` meant that a turn was rolled back. [O19](o19-javascript-handler-fails-after-waiting.md) used it for inputs that take several turns as well, and then tried to make it true of those by stopping their work.
That cannot be done: a handler may make an effect in one turn and throw in the next. There are three outcomes, and the client was told of two.

## Fix
`failed` has a field, `undone`, and so have `inputFailed` and `ClientEvent::Failed`. It is true only if the input's own turn was rolled back. The ledger already kept those inputs apart, so it depends on nothing that an app or its runtime says or guesses.

In an `Emit` they come first, and an entry with a number that no input has marks their end. Earlier terminals skip it, and with earlier hosts no input is called undone. So the protocol's version stays.

A new type of message was rejected. Clients ignore types that they do not know, so those that exist would have heard nothing of such inputs.

## Cost
11 bytes in each `Emit` that reports an undone input. Only a client's latest 64 such inputs keep their reasons, and older ones are reported as not undone, which is the safe way to be wrong.
A client that ignores the field is no better off.

## Tests
The story `only_an_input_whose_own_turn_was_rolled_back_is_said_to_be_undone` has both kinds, told to the process that sent them and to one that takes over. It fails if late failures are listed before the mark.
`a_headset_is_told_which_input_failed_and_why…` demands the field of a real terminal. The cases of O87, O88 and O89 demand that their inputs are not called undone.

## Attacks
A tester failed five JavaScript inputs, in their own turns, after waking another and after waiting. Those called undone had left nothing in the exported data. In over 200 closes among faults, no late failure was called undone. The changed test of repeated failures now names each entry, so it is stricter.

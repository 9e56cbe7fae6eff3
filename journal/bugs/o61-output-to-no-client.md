Fixed. **O61: `statite.send(undefined, …)` sent the output to client 0.**

## How it showed
Found by a tester of the clients. An app that looks a client up and finds none gave its output to another.

## Cause
JavaScript's conversion to an integer makes 0 of `undefined`, `null`, `NaN` and most strings, and 2³² was cut to 0 as well.

## Fix
`send` throws a `TypeError` unless it is given a client's number, or that number as a string, as an object's key is.

## Cost
An app that relied on the conversion now fails its turn.

## Tests
`wasm_toolchain_javascript_moves_between_engines_after_every_turn` has `undefined`, 2³² and a key. It failed without the fix.

## Attacks
None beyond those. A tester read the check and found no way past it.

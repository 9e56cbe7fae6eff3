Fixed. **O124: `clearTimeout("3")` cleared nothing in a JavaScript app, so a cancelled timer fired.**

## How it showed
Found by a tester of the clients, with no fault. An app kept its timers' ids as an object's keys. Its client was told "cancelled", and then "shipped".

## Cause
The id was looked up among numbers. Browsers and Node.js take it as a string too.

## Fix
A string is converted to a number first, for `clearInterval` too.

## Cost
The app must be built again.

## Tests
`wasm_toolchain_a_timer_is_cancelled_by_its_id_as_a_string` failed without the fix. The tester's case on real hosts passed with it.

## Attacks
The test also clears `''`, `'x'`, `undefined` and `null`, which cancel nothing.

Fixed. **O126: the JavaScript client sent other bytes than it was given, unless those were a `Uint8Array`, and reported them as saved.**

## How it showed
Found by a tester of the clients, with no fault. `session.send("torque 1250")` saved an empty input, as did a `DataView`. A `Uint16Array` lost every other byte.

## Cause
`send` copied its argument with `new Uint8Array`, which converts anything. Only TypeScript's callers were checked.

## Fix
`send` throws a `TypeError` for anything else, before it counts the input.

## Cost
A caller that passed an array of numbers or an `ArrayBuffer` must now wrap it.

## Tests
The three cases in `audit/cases/clients/js_client_sends_other_bytes.py` failed without the fix.

## Attacks
By reading, the headset's page sends only `Uint8Array`s, and Node.js's `Buffer` is one. The app's own `statite.send` already refused other types.
A tester sent 3,000 `Buffer`s of 4 to 60,000 bytes, and each came back with its own length and number.

*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O176: `Idempotency-Key` had no quotes, which the draft asks for.** A service that insisted on them refused every effect, and the app was told so.

## Fix
A named service gets the key in quotes. It has no earlier keys to confuse them with.

The service that a manifest gives by its address keeps the plain key. Quotes would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice. See [the options](../../repeated-calls.md).

## Tests
`audit/cases/run O176`, whose server answers 400 to a key without quotes.

Partly fixed. **O176: `Idempotency-Key` had no quotes, which the draft asks for.** A service that insisted on them refused every effect, and the app was told so.

Found with [O158](o158-conformance.md).

## Cause
The documents gave the key without quotes. To add them for everybody would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice. See [the options](../repeated-calls.md#the-key-stays-without-quotes).

## Fix
Every key still goes out without quotes first, so a service that has taken it in that form repeats its answer. Only if the service answers 400, and says that the key is missing or must be quoted, is that one key sent again in quotes.

A service whose 400 does not say so still refuses every effect. Quoting after any 400, or after "invalid key", would make a service that rejects a used key that way apply the effect twice.

## Cost
Two requests for each effect at a strict service.

## Tests
`a_key_is_quoted_only_after_the_service_has_refused_that_very_key_for_its_form`.

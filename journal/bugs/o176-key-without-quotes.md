Open. **O176: `Idempotency-Key` has no quotes, which the draft asks for.** A service that insists on them refuses every effect, and the app is told so.

To add them would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice, and would break services that follow the documents. See [the options](../repeated-calls.md#the-key-stays-without-quotes).

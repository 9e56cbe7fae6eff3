Open. **O176: `Idempotency-Key` has no quotes, which the draft asks for.** A service that insists on them refuses every effect, and the app is told so.

To add them would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice, and would break services that follow the documents. See [the options](../repeated-calls.md#the-key-stays-without-quotes).

## A fix that was undone
`b20520d0` repeated a call with its key in quotes after a 400 whose words asked for that. An ordinary rejection matched those words, and [the effect ran twice](o1200-rejected-effect-gets-a-second-key.md).

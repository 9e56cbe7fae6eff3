Open. **O176: `Idempotency-Key` has no quotes, which the draft asks for.** A service that insists on them refuses every effect, and the app is told so.

To add them would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice, and would break services that follow the documents. See [the options](../repeated-calls.md#the-key-stays-without-quotes).

## A fix that was undone
`b20520d0` repeated a call with its key in quotes after a 400 whose words asked for that. An ordinary rejection matched those words, and [the effect ran twice](o1200-rejected-effect-gets-a-second-key.md).

## Why no host can choose
The draft demands quotes, and the documents promise none, so no value suits both kinds of service. A host could only learn the kind from a rejection, and a 400 for the key can have the same bytes as a 400 for the effect.
The first needs a repeat under another key, and the second forbids one. So only a setting in the manifest could say, which has not been added. A gateway can add the quotes.

The log now says which form each effect's key has, so quoting only new effects would apply nothing twice. But `193c9407` promised a key "without quotes", and a service that checks or parses it would then refuse every effect. That was not built.

`audit/cases/run O176` shows it, and is expected to fail.

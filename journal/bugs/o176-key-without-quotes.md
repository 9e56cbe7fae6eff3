Open. **O176: `Idempotency-Key` has no quotes, which the draft asks for.** A service that insists on them refuses every effect, and the app is told so.

To add them would change the keys of effects that are unanswered at an upgrade or in a save, so that they were applied twice, and would break services that follow the documents. See [the options](../repeated-calls.md#the-key-stays-without-quotes).

## A fix that was undone
`b20520d0` repeated a call with its key in quotes after a 400 whose words asked for that. An ordinary rejection matched those words, and [the effect ran twice](o1200-rejected-effect-gets-a-second-key.md).

## Why no host can choose
The draft demands quotes, and the documents promise none, so no value suits both kinds of service. A host could only learn the kind from a rejection, and a 400 for the key can have the same bytes as a 400 for the effect.
The first needs a repeat under another key, and the second forbids one. So only a setting in the manifest could say, which has not been added. A gateway can add the quotes.

The log now says which form each effect's key has, so quoting only new effects would apply nothing twice. But `193c9407` promised a key "without quotes", and a service that checks or parses it would then refuse every effect. That was not built.

## Every option, against what must hold
A service that follows the released documents must keep working, and no order may arrive under two keys. A model went through the options again when [the transport](../one-transport.md) was rebuilt.

| Option | What breaks |
|---|---|
| Quote every key | An effect that is repeated across the upgrade, or from a save, has two keys |
| Quote the keys of new effects, or of new sessions | A service that splits the key at `/`, or compares it with `Statite-Session`, refuses or misfiles each of them |
| Send the header twice | Servers join the two into a list, which neither kind accepts, or pick either |
| Quote after a 400 | A true rejection is applied under a second key. That was O1200 |
| Ask first with a request that does nothing | A strict service checks the key only where it would act, and a `POST` that is surely harmless does not exist |

Up to its first answer the two services of the case look the same to a host, and each refuses the other's form. So a host must fail one of them, or send a second key after a 400.
An app that needs quotes can use a [named service](../../docs/services.md) with `honours_keys`, whose keys have always had them.

`audit/cases/run O176` shows it, and is expected to fail.

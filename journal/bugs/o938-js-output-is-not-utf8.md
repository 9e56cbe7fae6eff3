Open. **O938: A JavaScript string can leave as bytes that are not UTF-8.**

**Promise:** Q74 and Q153. javascript.md: "Wherever bytes are taken, a string is taken as UTF-8".

**Trigger:** a string is cut within an emoji. The app that `statite new --language js` makes does that itself, with `slice(0, 100)`.

**Harm:** the output has `ED A0 BD`, which strict decoders refuse (Python's does). `TextEncoder` gives U+FFFD. By reading, effects' bodies take the same path. In the other direction, `statite.text` turns those bytes into a lone surrogate and not U+FFFD.

**Cause:** sdk/js/runtime.c:169 uses `JS_ToCStringLen`, which keeps lone surrogates.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** `host.encode(value.toWellFormed())` at sdk/js/prelude.js:67.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_output_is_not_utf8`. Line numbers above are those of `193c9407`.

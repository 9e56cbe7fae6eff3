Open. **O936: A JavaScript timeout of over 24.8 days fires early.**

**Promise.** Q66, Q74. javascript.md names no limit. Browsers and Node.js have one too, but fire at once, so an author sees it in the first test.

**Trigger.** `setTimeout(f, 90 days)`. The case moves all hosts' monotonic clocks on with a preloaded library.

**Harm.** The callback has run by day 25 of the app's own clock, with no error.

**Cause.** `sdk/js/prelude.js:12,88` clamps the delay.

**Runs.** 3 of 3. The control (day 24) passed 3 of 3.

**Fix to try.** Clamp at about 100 years, which still fits 64 bits, or throw a `RangeError`.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run js_long_timeout_fires_early`. Line numbers above are those of `193c9407`.

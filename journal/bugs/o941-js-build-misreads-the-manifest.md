Open. **O941: A manifest with tabs or quoted keys builds a JavaScript app without its grants.**

**Promise:** Q148 and Q74: the manifest is TOML, and the module imports the calls that it grants.

**Trigger:** `statite.toml` is indented or aligned with tabs, or has quoted keys.

**Harm:** `statite check --build` succeeds with no warning, but the module lacks `timers` and `log` (and, by reading, `service` and `probe`). Each input that sets a timer fails with "grant `timers` in statite.toml, and build again", which the author has done. `console.log` is dropped in silence.

**Cause:** sdk/js/build.sh:23 reads the TOML with a `grep` that knows only spaces and bare keys.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** have `statite` pass the parsed grants to the build command in an environment variable. Keep the `grep`, with `[[:space:]]` and quotes, for builds by hand.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_build_misreads_the_manifest`. Line numbers above are those of `193c9407`.

Open. **O939: `session create --args` gives the app a payload over 65,536 bytes.**

**Promise:** Q65. app-interface.md: "`len` is the length of the turn's payload, at most 65,536".

**Trigger:** `--args "$(cat checklist.json)"`, with 100,000 bytes.

**Harm:** the session is created, and `statite_start` gets a `len` of 100,000. By reading, a C app with a buffer of `STATITE_MAX_PAYLOAD` loses the rest in silence, and one that ends it with a zero as `apps/logbook` does (`line[statite_payload(...)] = 0`) writes past it.

**Cause:** nothing checks the length, from crates/cli/src/commands/session/create.rs to crates/membrane/src/instance.rs:80.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** refuse it in `create`, `dev` and the host.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run arguments_outgrow_a_payload`. Line numbers above are those of `193c9407`.

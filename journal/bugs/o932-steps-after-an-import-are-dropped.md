Open. **O932: `turn_continues` is ignored in `statite_import`.**

**Promise:** Q101 and Q65. app-interface.md: "A turn that calls `turn_continues` is followed by the second of these". statite.h: "After this turn, and before any other event, statite_retry is called until it returns 0". `statite_import` is "in place of `statite_start`", where it works.

**Trigger:** no fault. A new version in C converts its imported data in steps.

**Harm:** the upgrade exits with 0, no step runs, and inputs are answered from the half-imported state.

**Cause:** only `Wasm::run` looks at `turn.continues` (crates/membrane/src/wasm.rs:281-283). An upgrade goes through `run_half`, and takes only `emitted` from its turn (crates/membrane/src/wasm/upgrade.rs:108-114).

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** in `hand_over`, clear `continues` after the export, and call `continue_in_steps` on the new version if its import has set it.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run steps_after_an_import_are_dropped`. Line numbers above are those of `193c9407`.

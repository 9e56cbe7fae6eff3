Open. **O945: A Rust app does not build in a folder whose path has a space.**

**Promise:** Q153: every command of the tutorial works as typed.

**Trigger:** `statite new notes` and `statite check --build notes`, in a folder such as `My Projects`. C and JavaScript work there.

**Harm:** the build fails with "--remap-path-prefix must contain '=' between FROM and TO", which does not name the cause.

**Cause:** sdk/rust/build.sh:29-30 puts absolute paths into `RUSTFLAGS`, which Cargo splits at spaces.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** use `CARGO_ENCODED_RUSTFLAGS`.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run rust_app_in_a_folder_with_a_space`. Line numbers above are those of `193c9407`.

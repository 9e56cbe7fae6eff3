Fixed. **O945: a Rust app did not build in a folder whose path has a space.**

Found by the tester of apps and SDKs. The tutorial failed with "--remap-path-prefix must contain '='".

## Cause
The script put paths in `RUSTFLAGS`, which Cargo splits at spaces.

## Fix
It uses `CARGO_ENCODED_RUSTFLAGS`.

## Cost
An app gets the fix only when it is built with the new SDK.

## Tests
`audit/cases/run O945`.
